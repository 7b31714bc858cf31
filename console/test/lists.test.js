/** @file Lists and figures are current, or marked. The tests share one devnet and run in order. */

/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { saveScreenshot } from "./fixture.js";
import { devnet, holdRequest, searchPayments, testSignedIn } from "./steps.js";

/** @param {string} id Also the invoice. */
function queuePayment(id) {
  return devnet.runCommand(
    `pay --member 0 --payee member-2 --amount 99999999 --wait 0s --id ${id} --invoice ${id}`,
  );
}

/** @param {string} amount It becomes the "Sent" of a new statement. */
async function settlePayment(amount) {
  await devnet.runCommand(`pay --member 0 --payee member-1 --amount ${amount}`);
  await devnet.runCommand("settle --member 0");
}

/** @param {Page} page */
async function openStatements(page) {
  await page.getByRole("link", { name: "Statements" }).click();
  const results = page.locator("#statement-results");
  await results.getByText(/\d+ results?/).waitFor();
  return results;
}

/**
 * Answers the page's next poll of the feed with one event.
 * @param {Page} page
 * @param {string} type
 * @param {object} data
 */
async function injectEvent(page, type, data) {
  const route = await (await holdRequest(page, /events\?.*limit/)).held;
  const next_cursor = new URL(route.request().url()).searchParams.get("after");
  await route.fulfill({
    json: { data: [{ type, data, timestamp: new Date().toISOString() }], next_cursor },
  });
}

testSignedIn("a list that does not move under the focus is marked as out of date", async (page) => {
  await queuePayment("FOCUS-1");
  await page.getByRole("link", { name: "Payments" }).click();
  await page.getByLabel("Status").selectOption("queued");
  const results = await searchPayments(page, {});
  await results.getByRole("button", { name: "Details" }).press("Enter");
  await page.keyboard.press("Escape");
  await devnet.runCommand("cancel --member 0 --id FOCUS-1");
  await results.getByText("Out of date").waitFor();
  await saveScreenshot(page, "out-of-date");
  await page.getByRole("button", { name: "Search" }).focus();
  await results.getByText("0 results").waitFor();
});

testSignedIn(
  "a page of waiting payments that becomes empty returns to the previous one",
  async (page) => {
    for (let index = 0; index < 6; index++) {
      await queuePayment(`WAITING-${index}`);
    }
    const card = page.locator("#waiting-payments");
    await card.getByText("WAITING-5").waitFor();
    await card.getByRole("button", { name: "Older" }).click();
    await card.getByText("Page 2").waitFor();
    await devnet.runCommand("cancel --member 0 --id WAITING-0");
    await card.getByText("WAITING-").nth(4).waitFor();
  },
);

testSignedIn("statements up to a day include later settlements of that day", async (page) => {
  await settlePayment("1.01");
  const results = await openStatements(page);
  await page.getByLabel("Up to day").fill("2001-01-01");
  await results.getByText("0 results").waitFor();
  await page.getByLabel("Up to day").fill("2999-01-01");
  await results.getByText("1.01", { exact: true }).waitFor();
  await settlePayment("1.02");
  await results.getByText("1.02", { exact: true }).waitFor();
});

testSignedIn("statements up to a day load after a failed request", async (page) => {
  const results = await openStatements(page);
  await page.route(/statements/, (route) => route.abort());
  await page.getByLabel("Up to day").fill("2001-01-01");
  await results.getByText("The server did not respond").waitFor();
  await page.unrouteAll();
  await results.getByText("No settlements up to this day").waitFor();
});

testSignedIn("one slow response does not suspend the refreshes of a list", async (page) => {
  const results = await openStatements(page);
  const route = await (await holdRequest(page, /v1\/statements/)).held;
  const response = await route.fetch();
  // Ten times this latency exceeds the test's timeout.
  await sleep(10_000);
  await route.fulfill({ response });
  await settlePayment("1.03");
  await results.getByText("1.03", { exact: true }).waitFor();
});

testSignedIn("a restored balance is reported with its amount", async (page) => {
  await devnet.runCommand("balance --member 0 --alert-below 5100000 --restored-at 5200000");
  await page.getByText("The balance fell below 5,100,000.00").waitFor();
  await devnet.runCommand("pay --member 1 --payee member-0 --amount 1500000");
  const available = await page.locator("#available").getByText(/^6,/).textContent();
  assert.match(
    await page.getByText("The balance is back at").innerText(),
    new RegExp(`${available}`),
  );
});

testSignedIn("a sum without details stays listed until its details arrive", async (page) => {
  const sum = { payer: "member-3", payee: "member-0", currency: "EUR", amount_minor: "777" };
  await injectEvent(page, "payment.missing_range", { ...sum, first_sequence: 0, last_sequence: 1 });
  const row = page.locator("#live-payments tr").filter({ hasText: "Sum of payments" });
  await row.getByText("+7.77").waitFor();
  await devnet.runCommand("deposit --member 0 --amount 70");
  await page.getByText("70.00 was deposited").waitFor();
  await injectEvent(page, "payment.details_received", { ...sum, sequence: 0, amount_minor: "700" });
  await row.getByText("+0.77").waitFor();
  await injectEvent(page, "payment.details_received", { ...sum, sequence: 1, amount_minor: "77" });
  await row.waitFor({ state: "detached" });
});

testSignedIn("a payment that was settled during a partition is listed as settled", async (page) => {
  await devnet.runCommand("devnet partition --side 0");
  await devnet.runCommand("pay --member 2 --payee member-0 --amount 2 --invoice PARTITION-1");
  await devnet.runCommand("settle --member 2");
  await page.locator("#unsettled").getByText("0.00", { exact: true }).waitFor();
  await devnet.runCommand("devnet heal");
  await page
    .locator("#live-payments tr")
    .filter({ hasText: "PARTITION-1" })
    .getByText("settled")
    .waitFor();
});

testSignedIn("no digit of a large balance is cut off", async (page) => {
  await page.route(/v1\/(balance|statements\/\d+)\?/, async (route) => {
    const text = await (await route.fetch()).text();
    await route.fulfill({
      body: text.replace(/("(?:available|balance|amount)_minor"):"\d+"/g, '$1:"8017199254638262"'),
    });
  });
  /** @param {string} selector */
  const assertUnclipped = async (selector) => {
    const cells = page.locator(selector).filter({ hasText: "80,171,992,546,382.62" });
    for (const width of [1280, 360]) {
      await page.setViewportSize({ width, height: 800 });
      const isClipped = await cells
        .first()
        .evaluate(
          (cell) =>
            cell.scrollWidth > cell.clientWidth || cell.getBoundingClientRect().right > innerWidth,
        );
      await saveScreenshot(page, `large-${selector.replace(/\W/g, "")}-${width}`);
      assert.equal(isClipped, false, `${selector} at a width of ${width}`);
    }
  };
  await assertUnclipped("#available");
  await (await openStatements(page)).getByRole("button", { name: "Entries" }).first().click();
  await assertUnclipped("#dialog td.balance");
  await assertUnclipped("#dialog td.amount");
  await page.unrouteAll({ behavior: "wait" });
});

testSignedIn("a node that does not respond is not shown as connected or leading", async (page) => {
  await devnet.runCommand("devnet kill --node 0.0");
  await page.getByText("Disconnected").waitFor();
  const states = await page.locator("#nodes .badge").allTextContents();
  await devnet.runCommand("devnet up");
  assert.deepEqual(states, ["unknown", "unknown", "unknown"]);
  await page.locator("#nodes").getByText("leader").waitFor();
});

testSignedIn("a closed account is not reported as delayed", async (page) => {
  await devnet.runCommand("close --member 0 --yes");
  const warning = page
    .locator("#warnings li")
    .filter({ hasText: /^You cannot pay.*makes no further payment/ });
  assert.match(await warning.innerText(), /^You cannot pay: the account is closing or closed/);
});
