/** @file A member that has lost its disks. The tests share one devnet and run in order. */

import assert from "node:assert/strict";
import {
  assertStopped,
  clickOutcomeButton,
  confirmPayment,
  devnet,
  dropSubmission,
  enterPayment,
  findPayButton,
  testSignedIn,
  testSpending,
} from "./steps.js";

// A recovery needs a quorum besides the recovering member and its stopped payee.
devnet.memberCount = 7;

testSignedIn("a rollback is reported although it invalidates the feed's cursor", async (page) => {
  await devnet.runCommand("pay --member 0 --payee member-2 --amount 1 --invoice BEFORE-1");
  await page.getByText("BEFORE-1").waitFor();
  // The later tests need ids that only a stopped payee can return.
  await devnet.disableReceiptBackup();
  await devnet.runCommand("devnet wipe --node 0");
  await devnet.runCommand("devnet up");
  await page.locator("#notices").getByText("Your servers lost their latest records").waitFor();
});

testSignedIn("a new tab shows the earlier rollback, and marks recovered payments", async (page) => {
  await page.locator("#notices").getByText("Your servers lost their latest records").waitFor();
  const row = page.locator("#live-payments tr", { hasText: "BEFORE-1" });
  await row.getByText(/^Before /).waitFor();
  await row.getByRole("button", { name: "Details" }).click();
  await page.getByText("Recovered from the payee").waitFor();
});

testSignedIn("a possible duplicate is not called unpaid", async (page) => {
  await page.route(/payments\?wait/, async (route) => {
    const refusal = await (await route.fetch()).json();
    await route.fulfill({ json: { ...refusal, refusal_reason: "possible_duplicate" } });
  });
  await enterPayment(page, { amount: "9000000" });
  await findPayButton(page).click();
  await page.getByText("may have paid it before").waitFor();
  assert.equal(await page.locator("#pay-outcome h2").textContent(), "May have been paid");
});

testSpending("an invoice is not paid again while its payment is forgotten", 200n, async (page) => {
  await devnet.runCommand("pay --member 0 --payee member-2 --amount 2 --invoice FORGOTTEN-1");
  await devnet.runCommand("devnet kill --node 2");
  await devnet.runCommand("devnet wipe --node 0");
  await devnet.runCommand("devnet restart --node 0");
  await page.locator("#warnings").getByText("For your administrator").click();
  await page.locator("#warnings").getByText("the ids that a rollback lost").first().waitFor();
  await enterPayment(page, { amount: "2", payee: "member-2", invoice: "FORGOTTEN-1" });
  const result = page.locator("#pay-error:not(:empty), #dialog-title");
  assert.match(await result.innerText(), /^Not sent\..*forgot/);
  await devnet.runCommand("devnet up");
  await devnet.waitForStatus(`${devnet.getNode().url}/v1/payments/unused`, 404);
  await page.getByRole("button", { name: "Review" }).click();
  await assertStopped(page);
});

testSignedIn("an unanswered payment to an offline payee blocks no other payee", async (page) => {
  await devnet.runCommand("pay --member 0 --payee member-2 --amount 2 --invoice EARLIER-1");
  await enterPayment(page, { amount: "3", payee: "member-2", invoice: "LOST-1" });
  await dropSubmission(page);
  await devnet.runCommand("devnet kill --node 2");
  await devnet.runCommand("devnet wipe --node 0");
  await devnet.runCommand("devnet restart --node 0");
  // The member is not ready before the reconciliation, but its recovery has ended once it lists payments.
  await devnet.waitForStatus(`${devnet.getNode().url}/v1/payments?status=queued`, 200);
  await devnet.runCommand("reconcile --member 0 --payee member-2 --yes");
  await devnet.waitForStatus(`${devnet.getNode().url}/readyz`, 200);
  await clickOutcomeButton(page, "Dismiss");
  await page.locator("#pay-outcome").getByText("cannot answer right now").waitFor();
  assert.deepEqual(await page.locator("#pay-outcome .actions button").allTextContents(), [
    "Retry",
    "Dismiss anyway",
  ]);
  await clickOutcomeButton(page, "Dismiss anyway");
  await enterPayment(page, { amount: "1", payee: "member-3", invoice: "NEXT-1" });
  await confirmPayment(page);
});
