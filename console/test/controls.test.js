/** @file Approvals, holds, and figures that must stay readable. */

/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { openConsole, saveScreenshot, TIMEOUT_MS } from "./fixture.js";
import {
  browser,
  devnet,
  downloadFile,
  enterPayment,
  findPayButton,
  testSignedIn,
  testSpending,
} from "./steps.js";

/**
 * Opens the details of the only payment in a list of the Approvals page.
 * @param {Page} page
 * @param {string} cause
 */
async function openWaitingPayment(page, cause) {
  await page.getByRole("link", { name: "Approvals" }).click();
  await page.locator(`#${cause}-results`).getByRole("button", { name: "Details" }).click();
  return page.getByRole("dialog");
}

/**
 * Returns whether any of the elements that `selector` matches scrolls sideways.
 * @param {Page} page
 * @param {string} selector
 */
function hasOverflow(page, selector) {
  return page
    .locator(selector)
    .evaluateAll((all) => all.some((it) => it.scrollWidth > it.clientWidth));
}

testSignedIn("an idle tab holds no connection, which other tabs would wait for", async (page) => {
  for (let count = 0; count < 3; count += 1) {
    const response = await page.waitForResponse(/events\?.*limit/);
    assert.equal(new URL(response.url()).searchParams.get("wait"), null);
  }
});

testSpending("a clerk's payment is paid once somebody else approves it", 600n, async (page) => {
  const rules = "--name clerk --permissions read,pay,approve --approval-above 5 --max-payment 9";
  const token = (await devnet.runCommand(`tokens create --member 0 ${rules}`)).trim();
  const { page: clerkPage } = await openConsole(browser, { ...devnet.getNode(), token });
  await enterPayment(clerkPage, { amount: "10", invoice: "APPROVE-1" });
  await findPayButton(clerkPage).click();
  await clerkPage.getByText("Not paid. Your token's limits do not allow").waitFor();
  await enterPayment(clerkPage, { amount: "6", invoice: "APPROVE-1" });
  await findPayButton(clerkPage).click();
  await clerkPage.getByText("only if somebody else approves it").waitFor();
  const ownDialog = await openWaitingPayment(clerkPage, "approval");
  assert.deepEqual(await ownDialog.getByRole("button").allTextContents(), [
    "Close",
    "Cancel payment",
  ]);

  const dialog = await openWaitingPayment(page, "approval");
  await dialog.getByText("clerk", { exact: true }).waitFor();
  await saveScreenshot(page, "approvals");
  await dialog.getByRole("button", { name: "Approve 6.00" }).click();
  await dialog.getByText("Paid and final").waitFor();
  await ownDialog.getByText("Approved by").waitFor();
  await clerkPage.context().close();
});

testSpending("a hold is reserved until it is released", 700n, async (page) => {
  await page.getByRole("link", { name: "New payment" }).click();
  await page.getByLabel("When to pay").selectOption("hold");
  await enterPayment(page, { amount: "7", invoice: "HOLD-1" });
  await page.getByRole("dialog").getByText("it expires 24 hours after it is due").waitFor();
  await page.getByRole("dialog").getByRole("button", { name: "Reserve 7.00 EUR" }).click();
  await page.getByText("Its funds are reserved").waitFor();
  await page.getByRole("link", { name: "Overview" }).click();
  await page.locator("#held").getByText("7.00").waitFor();
  const dialog = await openWaitingPayment(page, "release");
  await dialog.getByRole("button", { name: "Release 7.00" }).click();
  await dialog.getByText("Paid and final").waitFor();
});

testSpending("an action on an atomic request shows all of it", 1_351_200n, async (page) => {
  const rules = "--name erp --permissions read,pay --approval-above 5";
  const token = (await devnet.runCommand(`tokens create --member 0 ${rules}`)).trim();
  const payments = ["900000", "450000", "1200"].map((amount_minor, index) => ({
    ...{ id: `row-${index}`, payee: `member-${index + 1}`, amount_minor, hold: true },
  }));
  const response = await fetch(`${devnet.getNode().url}/v1/payments/bulk?atomic=true`, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}` },
    body: JSON.stringify({ payments }),
  });
  assert.equal(response.status, 200);
  await page.getByRole("link", { name: "Approvals" }).click();
  await page.locator("#approval-results tr", { hasText: "member-3" }).getByRole("button").click();
  const dialog = page.getByRole("dialog");
  await dialog.getByText("An approval reserves the funds").waitFor();
  for (const verb of ["Approve", "Release"]) {
    const button = dialog.getByRole("button", { name: `${verb} all 3: 13,512.00 EUR` });
    await button.waitFor();
    await dialog.getByRole("button", { name: "Cancel all 3 payments" }).waitFor();
    await dialog.locator("tbody tr").nth(2).waitFor();
    assert.deepEqual(await dialog.locator("tbody tr").allTextContents(), [
      "member-1row-09,000.00",
      "member-2row-14,500.00",
      "member-3row-212.00",
    ]);
    await saveScreenshot(page, "atomic-request");
    await button.click();
  }
  await dialog.getByText("Paid and final").waitFor();
});

testSignedIn("an approver is told that a revocation has suspended a payment", async (page) => {
  const rules = "--name leaked --permissions pay";
  const token = (await devnet.runCommand(`tokens create --member 0 ${rules}`)).trim();
  const payment = { id: "suspect", payee: "member-1", amount_minor: "1", hold: true };
  const response = await fetch(`${devnet.getNode().url}/v1/payments`, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}` },
    body: JSON.stringify(payment),
  });
  assert.equal(response.status, 202);
  await devnet.runCommand("tokens revoke --member 0 --name leaked");
  const dialog = await openWaitingPayment(page, "approval");
  await dialog.getByText("approved or released it was revoked").waitFor();
  await dialog.getByRole("button", { name: "Cancel payment" }).click();
  await dialog.getByText("Cancelled by").waitFor();
});

testSignedIn("a hold's dialog says whether it still needs a release", async (page) => {
  const rules = "--name planner --permissions read,pay --approval-above 5";
  const token = (await devnet.runCommand(`tokens create --member 0 ${rules}`)).trim();
  /**
   * @param {string} path
   * @param {object} body
   */
  const postJson = async (path, body) => {
    const init = { method: "POST", headers: { Authorization: `Bearer ${token}` } };
    const url = `${devnet.getNode().url}/v1/${path}`;
    assert.ok((await fetch(url, { ...init, body: JSON.stringify(body) })).ok);
  };
  const process_after = new Date(Date.now() + 86_400_000).toISOString();
  const hold = { payee: "member-1", hold: true };
  await postJson("payments", { ...hold, id: "later", amount_minor: "123", process_after });
  const row = page.locator("#waiting-payments tr", { hasText: "1.23" });
  await page.reload();
  await row.getByRole("button").click();
  await page.getByRole("dialog").getByText("is paid only if you release it").waitFor();
  await page.keyboard.press("Escape");

  await postJson("payments", { ...hold, id: "large", amount_minor: "800" });
  const dialog = await openWaitingPayment(page, "approval");
  await dialog.getByText("An approval reserves the funds").waitFor();
  await postJson("payments/large/release", {});
  await dialog.getByText("so an approval pays it").waitFor();
  await Promise.all(["later", "large"].map((id) => postJson(`payments/${id}/cancel`, {})));
});

testSpending("a received payment is refunded in part from its details", -500n, async (page) => {
  await devnet.runCommand("pay --member 2 --payee member-0 --amount 8 --invoice REFUND-1");
  await page.locator("#live-payments tr", { hasText: "REFUND-1" }).getByRole("button").click();
  await page.getByRole("dialog").getByRole("button", { name: "Refund" }).click();
  await page.getByLabel("Amount").fill("3");
  await page.keyboard.press("Enter");
  await findPayButton(page).click();
  await page.locator("#pay-outcome").getByText("Paid and final").waitFor();
  await page
    .locator("#pay-outcome")
    .getByText(/^Payment \d+ of member-2$/)
    .waitFor();
});

testSignedIn("large figures fit the statements, whose entries have dates and ids", async (page) => {
  await devnet.runCommand("pay --member 0 --payee member-1 --amount 4000000 --id large-id");
  await devnet.runCommand("settle --member 0");
  const query = "payments --member 0 --id large-id --status settled --json";
  for (const signal = AbortSignal.timeout(TIMEOUT_MS); !(await devnet.runCommand(query));) {
    await sleep(100, null, { signal });
  }
  await page.route(/v1\/(daily-)?statements/, async (route) => {
    const body = await (await route.fetch()).text();
    await route.fulfill({ body: body.replace(/_minor":"-?\d+"/g, '_minor":"123456789012345"') });
  });
  await page.getByRole("link", { name: "Statements" }).click();
  await page.locator("#day-results tbody tr").waitFor();
  await saveScreenshot(page, "large-statements");
  assert.ok(!(await hasOverflow(page, "#statements-page .table-frame")));
  await page.locator("#day-results").getByRole("button", { name: "Entries" }).first().click();
  const row = page.getByRole("dialog").locator("tr", { hasText: "large-id" });
  await row.getByText(/^\d{4}-\d\d-\d\d /).waitFor();
  await page.getByRole("dialog").getByText("Closing balance").waitFor();
  await saveScreenshot(page, "large-entries");
  assert.ok(!(await hasOverflow(page, ".entries")));
  assert.equal(await row.locator(".amount span").evaluate((it) => it.getClientRects().length), 1);
  await page.keyboard.press("Escape");

  await page.getByLabel("Period starts").fill("2001-01-01");
  await page.getByLabel("Period ends").fill("2999-01-01");
  const file = await downloadFile(
    page.locator("#period-form").getByRole("button", { name: "CSV" }),
  );
  assert.match(await readFile(file, "utf8"), /large-id.*incomplete period 2001-01-01/s);
  await page.setViewportSize({ width: 390, height: 800 });
  await saveScreenshot(page, "phone-large-statements");
  assert.ok(!(await hasOverflow(page, "html, #statements-page .table-frame")));
});

testSignedIn(
  "missing details and a balance that is ahead of the list are explained",
  async (page) => {
    await page.route(/v1\/(balance|payments|status)\?/, async (route) => {
      const body = (await (await route.fetch()).text())
        .replace('"unreported_minor":"0"', '"unreported_minor":"250"')
        .replace('"warnings":[', '"warnings":["a raw cause"')
        .replaceAll('"reference":""', '"reference":null');
      await route.fulfill({ body });
    });
    await page.getByText("includes 2.50 from payments that are not listed yet").waitFor();
    await page.getByRole("link", { name: "Payments" }).click();
    await page
      .locator("#search-results")
      .getByText("Details have not arrived yet")
      .first()
      .waitFor();
    assert.ok(await page.getByText("a raw cause").isHidden());
    await page.getByText("For your administrator").click();
    await page.getByText("a raw cause").waitFor();
    await page.unrouteAll({ behavior: "ignoreErrors" });
  },
);
