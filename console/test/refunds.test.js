/** @file Refunds. The tests share one devnet and run in order. */

/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import {
  assertStopped,
  confirmPayment,
  devnet,
  dropSubmission,
  enterPayment,
  findPayButton,
  searchPayments,
  testSpending,
} from "./steps.js";

/**
 * Has member-1 pay 10.00 for `invoice`.
 * @param {string} invoice
 */
function receivePayment(invoice) {
  return devnet.runCommand(`pay --member 1 --payee member-0 --amount 10 --invoice ${invoice}`);
}

/**
 * Presses Refund in the details of the received payment of `invoice`.
 * @param {Page} page
 * @param {string} invoice
 */
async function pressRefund(page, invoice) {
  await page.getByRole("link", { name: "Overview" }).click();
  await page.locator("#live-payments tr", { hasText: invoice }).getByRole("button").click();
  await page.getByRole("dialog").getByRole("button", { name: "Refund" }).click();
}

/**
 * Opens the review of a refund.
 * @param {Page} page
 * @param {string} invoice
 * @param {string} amount
 */
async function enterRefund(page, invoice, amount, reference = "") {
  await pressRefund(page, invoice);
  await page.locator("#pay-form").waitFor();
  await page.locator("#pay-reference").fill(reference);
  await page.locator("#pay-amount").fill(amount);
  await page.keyboard.press("Enter");
}

testSpending("an abandoned refund leaves the next payment ordinary", -800n, async (page) => {
  await receivePayment("ABANDONED");
  for (const [index, leavePage] of [() => searchPayments(page, {}), async () => {}].entries()) {
    await pressRefund(page, "ABANDONED");
    await page.locator("#pay-form").waitFor();
    await leavePage();
    await enterPayment(page, { amount: "1", invoice: `ORDINARY-${index}` });
    assert.equal(await findPayButton(page).textContent(), "Pay 1.00 EUR");
    assert.equal(await page.getByRole("dialog").getByText("Refund of").count(), 0);
    await confirmPayment(page);
  }
});

testSpending("a refund repeats only a refund of the same payment", -1400n, async (page) => {
  await Promise.all(["FIRST", "SECOND"].map(receivePayment));
  await enterRefund(page, "FIRST", "3");
  await confirmPayment(page);
  await enterRefund(page, "FIRST", "3", "Damage");
  await assertStopped(page);
  await page.keyboard.press("Escape");
  await enterRefund(page, "SECOND", "3");
  assert.equal(await findPayButton(page).textContent(), "Pay 3.00 EUR as a refund");
  await confirmPayment(page);
});

testSpending("Refund proposes what is left, and a refusal names it", 0n, async (page) => {
  await receivePayment("PARTIAL");
  await enterRefund(page, "PARTIAL", "4");
  await confirmPayment(page);
  await enterRefund(page, "PARTIAL", "7");
  await page.getByText("what is left to refund of that payment, which is 6.00").waitFor();
  await pressRefund(page, "PARTIAL");
  await page.locator("#pay-form").waitFor();
  assert.equal(await page.locator("#pay-amount").inputValue(), "6.00");
  await page.getByRole("button", { name: "Review" }).click();
  await confirmPayment(page);
  await pressRefund(page, "PARTIAL");
  await page.getByRole("dialog").getByText("refunded in full").waitFor();
});

testSpending("an earlier outcome does not pass for that of a refund", -800n, async (page) => {
  await receivePayment("HIDDEN");
  await enterPayment(page, { amount: "2", invoice: "LEFT-OPEN" });
  await findPayButton(page).click();
  await page.locator("#pay-outcome").getByText("Paid and final").waitFor();
  await pressRefund(page, "HIDDEN");
  await page.locator("#pay-form").waitFor();
  assert.ok(await page.locator("#pay-outcome").isHidden());

  await enterPayment(page, { amount: "3", invoice: "UNANSWERED" });
  await dropSubmission(page);
  await pressRefund(page, "HIDDEN");
  await page.getByText("Your refund has not been sent").waitFor();
  await page.locator("#pay-outcome").getByRole("button", { name: "Dismiss" }).click();
  await page.locator("#pay-form").waitFor();
  assert.equal(await page.locator("#pay-amount").inputValue(), "10.00");
});
