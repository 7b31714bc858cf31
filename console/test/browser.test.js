/** @file The console in Chromium, against real nodes. The tests share one devnet and run in order. */

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { formatAmount, parseAmount } from "../src/amount.js";
import { openConsole, runKupari, saveScreenshot } from "./fixture.js";
import {
  browser,
  devnet,
  downloadFile,
  enterPayment,
  getAvailableMinor,
  searchPayments,
  testSignedIn,
} from "./steps.js";

const LOAD_RATE = Number(process.env.LOAD_RATE ?? 2000);
const LOAD_SECONDS = Number(process.env.LOAD_SECONDS ?? 6);
const MARKUP = '<img src=x onerror="document.title=1"><b>bold</b>';

testSignedIn("a payment is made with the keyboard alone", async (page) => {
  const { keyboard } = page;
  await page.getByRole("link", { name: "New payment" }).press("Enter");
  await page.locator("#pay-page h1:focus").waitFor();
  await keyboard.press("Tab");
  for (const text of ["member-1", "1,250.50", "Invoice 1001"]) {
    await keyboard.type(text);
    await keyboard.press("Tab");
  }
  await keyboard.press("Enter");
  await page.getByRole("button", { name: "Pay 1,250.50 EUR" }).waitFor();
  await saveScreenshot(page, "review");
  await keyboard.press("Tab");
  await keyboard.press("Enter");
  await page.getByText("Paid and final").waitFor();
  await saveScreenshot(page, "paid");
  assert.equal(await getAvailableMinor(), 500_000_000n - 125_050n);
});

testSignedIn("an invalid payment is explained, and a repeated id pays nothing", async (page) => {
  const expectedMinor = (await getAvailableMinor()) - 100n;
  await enterPayment(page, { amount: "1.005", id: "invoice-2" });
  await page.getByText("never rounded").waitFor();
  await enterPayment(page, { amount: "1", id: "invoice-2", payee: "member-11" });
  await page.getByText("No other member is named").waitFor();
  await saveScreenshot(page, "form");
  await enterPayment(page, { amount: "1", id: "invoice-2" });
  await page.getByRole("button", { name: "Pay 1.00" }).click();
  await page.getByText("Paid and final").waitFor();
  await page.getByRole("button", { name: "New payment" }).click();
  for (const amount of ["1", "2"]) {
    await enterPayment(page, { amount, id: "invoice-2" });
    await page.getByRole("heading", { name: "Already paid" }).waitFor();
    assert.ok(await page.getByRole("button", { name: `Pay ${amount}.00` }).isDisabled());
    await page.keyboard.press("Escape");
  }
  assert.equal(await getAvailableMinor(), expectedMinor);
});

testSignedIn("a scheduled payment is found by its invoice and cancelled", async (page) => {
  await page.getByRole("link", { name: "New payment" }).click();
  await page.getByLabel("Invoice number").fill("88/2");
  await page.getByLabel("Memo").fill("Toll at Tornio");
  await page.getByLabel("Leg", { exact: true }).fill("Oulu-Luleå");
  await page.getByLabel("Not before").fill("2999-01-02T03:04");
  await enterPayment(page, { amount: "3", id: "scheduled" });
  await page.getByRole("button", { name: "Pay 3.00" }).click();
  await page.locator("#pay-outcome").getByText("when its time comes").waitFor();
  await page.locator("#pay-outcome").getByText("2999-01-02 03:04:00").waitFor();
  const results = await searchPayments(page, { Invoice: "88/2" });
  await results.locator("tbody tr:only-child").getByRole("button", { name: "Details" }).click();
  for (const text of ["3.00 EUR", "Toll at Tornio", "Oulu-Luleå"]) {
    await page.locator("#dialog").getByText(text).waitFor();
  }
  await page.getByRole("button", { name: "Cancel payment" }).click();
  await page.locator("#dialog").getByText("cancelled", { exact: true }).waitFor();
  await page.keyboard.press("Escape");
  await results.getByText("cancelled", { exact: true }).waitFor();
});

testSignedIn("a retry after a lost response and a reload pays once", async (page) => {
  const expectedMinor = (await getAvailableMinor()) - 700n;
  /** @param {import("playwright-core").Route} route */
  const dropResponse = (route) => route.fetch().then(() => route.abort());
  await page.route(/payments\?wait/, dropResponse, { times: 1 });
  await enterPayment(page, { amount: "7", id: "invoice-3" });
  await page.getByRole("button", { name: "Pay 7.00" }).click();
  await page.getByText("may have been made").waitFor();
  await page.reload();
  await page.getByRole("button", { name: "Retry" }).waitFor();
  assert.equal(await page.locator("#pay-form").isVisible(), false);
  await saveScreenshot(page, "retry");
  await page.getByRole("button", { name: "Retry" }).click();
  await page.getByText("Paid and final").waitFor();
  assert.equal(await getAvailableMinor(), expectedMinor);
});

testSignedIn("a counterparty's markup stays text, and its receipt verifies", async (page) => {
  await devnet.runCommand("pay --member 1 --payee member-0 --amount 9.99 --reference", MARKUP);
  await page.getByRole("row").filter({ hasText: MARKUP }).getByRole("button").click();
  await page.getByRole("dialog").getByText(MARKUP).waitFor();
  assert.equal(await page.locator("main img, main b, dialog img, dialog b").count(), 0);
  await saveScreenshot(page, "details");
  const receiptFile = await downloadFile(page.getByRole("button", { name: "Download receipt" }));
  const genesisFile = join(devnet.directory, "genesis.json");
  assert.match(
    await runKupari("receipt", "verify", "--genesis", genesisFile, receiptFile),
    /9\.99/,
  );
});

testSignedIn("a queued payment is found and cancelled", async (page) => {
  await devnet.runCommand("pay --member 0 --payee member-2 --amount 99999999 --id a/b? --wait 0s");
  const results = await searchPayments(page, { "Payment id": "a/b?" });
  await results.getByText("1 result").waitFor();
  await results.getByRole("button", { name: "Details" }).click();
  await page.getByRole("button", { name: "Cancel payment" }).click();
  await page.getByRole("dialog").getByText("cancelled", { exact: true }).waitFor();
});

testSignedIn("the overview follows thousands of events a second", async (page) => {
  const rows = Array.from({ length: LOAD_RATE * LOAD_SECONDS }, (_, index) => {
    const other = 1 + ((index >> 1) % 3);
    const [payer, payee] = index % 2 ? [0, other] : [other, 0];
    const amountMinor = 8000 + (((index * 7919) ^ (index >> 2)) % 240_000);
    const reference = `"Shipment ${48_000 + index}, leg ${other}"`;
    return [Math.floor((index * 1000) / LOAD_RATE), payer, payee, amountMinor, reference].join();
  });
  const traceFile = join(devnet.directory, "trace.csv");
  await writeFile(traceFile, rows.join("\n"));
  const longTasksMs = await page.evaluateHandle(() => {
    /** @type {number[]} */
    const durationsMs = [];
    const observer = new PerformanceObserver((list) =>
      durationsMs.push(...list.getEntries().map((it) => it.duration)),
    );
    observer.observe({ type: "longtask" });
    return durationsMs;
  });
  await devnet.runCommand("bench --no-settle --trace", traceFile);
  await page.locator("#finality-summary").getByText("p99").waitFor();
  await page.locator("#live-payments").getByText("Shipment").nth(13).waitFor();
  await page.getByText("may safely be down for").waitFor();
  await saveScreenshot(page, "overview");
  console.log(`tasks over 50 ms at ${LOAD_RATE} events/s: [${await longTasksMs.jsonValue()}]`);
  assert.equal(await page.locator("#live-payments tbody tr").count(), 14);

  const available = page.locator("#available");
  const expectedMinor = await getAvailableMinor();
  await available.getByText(formatAmount(expectedMinor), { exact: true }).waitFor();
  await page.setViewportSize({ width: 390, height: 800 });
  await page.emulateMedia({ colorScheme: "dark" });
  await saveScreenshot(page, "phone");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  for (const cell of await page.locator("#live-payments tbody tr:first-child td").all()) {
    assert.ok((await cell.evaluate((element) => element.getBoundingClientRect().right)) <= 390);
  }
});

testSignedIn("search filters and pages", async (page) => {
  const today = await page.evaluate(() => new Date().toLocaleDateString("sv-SE"));
  const fields = { Counterparty: "member-2", "Reference contains": "SHIPMENT", "Last day": today };
  const results = await searchPayments(page, fields);
  await results.getByText("Page 1").waitFor();
  const firstPage = await results.locator("tbody tr").allTextContents();
  await saveScreenshot(page, "search");
  await results.getByRole("button", { name: "Older" }).click();
  await results.getByText("Page 2").waitFor();
  const rows = [...firstPage, ...(await results.locator("tbody tr").allTextContents())];
  assert.equal(new Set(rows).size, 100);
  assert.ok(rows.every((row) => row.includes("member-2") && row.includes("leg 2")));
});

testSignedIn("a statement and its day add up, and it downloads", async (page) => {
  await page.getByRole("link", { name: "Statements" }).click();
  await page
    .locator("#statement-results")
    .getByText(/\d+ results?/)
    .waitFor();
  await devnet.runCommand("settle --member 0");
  const row = page.locator("#statement-results tbody tr").last();
  for (const figures of [row, page.locator("#day-results tbody tr").last()]) {
    await figures.waitFor();
    const amounts = await figures.locator(".amount").allTextContents();
    const [opening, received, sent, closing] = [0, 1, 2, 5].map((index) =>
      parseAmount(amounts[index] ?? ""),
    );
    assert.equal((opening ?? 0n) + (received ?? 0n) - (sent ?? 0n), closing);
  }
  await saveScreenshot(page, "statements");
  for (const figures of [row, page.locator("#day-results tbody tr").last()]) {
    for (const name of ["CSV", "camt.053", "JSON"]) {
      const file = await downloadFile(figures.getByRole("button", { name }));
      assert.match(await readFile(file, "utf8"), /Invoice 1001/);
    }
  }
  await row.getByRole("button", { name: "Entries" }).click();
  await page.getByRole("dialog").getByText("Invoice 1001").waitFor();
  await saveScreenshot(page, "entries");
  await page.keyboard.press("Escape");
  await page.setViewportSize({ width: 390, height: 800 });
  await saveScreenshot(page, "phone-statements");
  await page.getByLabel("Up to day").fill("2001-01-01");
  await page.getByText("No statements up to this day").waitFor();
});

testSignedIn("a download that a proxy cuts off is not saved", async (page) => {
  let downloadCount = 0;
  page.on("download", () => {
    downloadCount += 1;
  });
  await page.route(/statements\/1\?format/, async (route) => {
    const text = await (await route.fetch()).text();
    await route.fulfill({ body: text.slice(0, text.trimEnd().lastIndexOf("\n") + 1) });
  });
  await page.getByRole("link", { name: "Statements" }).click();
  for (const [name, extension] of Object.entries({ CSV: "csv", "camt.053": "xml", JSON: "json" })) {
    await page
      .locator("#statement-results tbody tr")
      .last()
      .getByRole("button", { name })
      .press("Enter");
    await page.getByText(`statement-1.${extension} was not saved`).waitFor();
  }
  assert.equal(downloadCount, 0);
});

testSignedIn(
  "scheduled payments do not hide recent ones, which follow a settlement",
  async (page) => {
    const rows = Array.from({ length: 15 }, (_, index) => `later-${index},member-3,1.00\n`);
    const file = join(devnet.directory, "later.csv");
    await writeFile(file, `id,payee,amount\n${rows.join("")}`);
    await devnet.runCommand("pay --member 0 --payee member-3 --amount 4 --invoice RECENT-1");
    await devnet.runCommand("pay --member 0 --yes --process-after 2999-01-01T00:00Z --file", file);
    await page.reload();
    await page.locator("#waiting-payments").getByText("scheduled").nth(4).waitFor();
    const row = page.locator("#live-payments tr").filter({ hasText: "RECENT-1" });
    await row.waitFor();
    await devnet.runCommand("settle --member 0");
    await row.getByText("settled").waitFor();
    await page.locator("#unsettled").getByText("0.00", { exact: true }).waitFor();
    await page
      .locator("#notices")
      .getByText(/Statement \d+ is ready/)
      .first()
      .waitFor();
    await devnet.runCommand("deposit --member 0 --amount 70");
    await page.locator("#notices").getByText("70.00 was deposited").waitFor();
    await saveScreenshot(page, "waiting");
  },
);

testSignedIn(
  "search ignores letter case, and never reports a failure as no result",
  async (page) => {
    await page.route(/payments\?invoice/, (route) => route.abort());
    const results = await searchPayments(page, { Invoice: "recent 1", Counterparty: "MEMBER-3" });
    await results.getByRole("button", { name: "Retry" }).waitFor();
    assert.equal(await results.getByText("No payments").count(), 0);
    await page.unrouteAll();
    await results.getByText("RECENT-1").waitFor();
    await page.setViewportSize({ width: 390, height: 800 });
    await saveScreenshot(page, "phone-search");
    await searchPayments(page, { "First day": "2027-02-01", "Last day": "2027-01-01" });
    await results.getByText("The first day is after the last day").waitFor();
  },
);

testSignedIn("outages are shown, and the page recovers by itself", async (page) => {
  await page.getByText("1 to spare").waitFor();
  await devnet.runCommand("devnet kill --node 0.2 --node 1 --node 2");
  await page.getByText("1 short").waitFor();
  await page.locator("#warnings").getByText("Too few members are online").waitFor();
  await page.locator("#nodes").getByText("unreachable").waitFor();
  await saveScreenshot(page, "outage");
  await devnet.runCommand("devnet kill --node 0.0");
  await page.getByText("Disconnected").waitFor();
  await devnet.runCommand("devnet up");
  await devnet.runCommand("pay --member 1 --payee member-0 --amount 1 --reference after-outage");
  await page.getByText("after-outage").waitFor();
  await page.getByText("Ready to pay").waitFor();
});

test("a wrong token is refused, and a revoked one ends the session", async () => {
  const node = devnet.getNode();
  const { page } = await openConsole(browser, { ...node, token: "wrong" });
  await page.locator("#sign-in-error").getByText("token").waitFor();
  await saveScreenshot(page, "sign-in");
  const options = ["--config", node.config_file, "--name", "auditor"];
  const token = (await runKupari("token", "create", "--scope", "read", ...options)).trim();
  while (
    !(await fetch(`${node.url}/v1/members`, { headers: { Authorization: `Bearer ${token}` } })).ok
  ) {
    await page.waitForTimeout(100);
  }
  await page
    .getByLabel("API token")
    .fill(`“Bearer ${token.slice(0, 30)}\u200b ${token.slice(30)}”`);
  await page.keyboard.press("Enter");
  await page.getByRole("link", { name: "New payment" }).click();
  await page.getByText("Your token is read-only").waitFor();
  assert.equal(await page.locator("#pay-form").isVisible(), false);
  await runKupari("token", "revoke", ...options);
  await page.getByText("your token was revoked").waitFor();
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
});
