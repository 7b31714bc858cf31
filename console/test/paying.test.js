/** @file No payment is made twice or without a review. The tests share one devnet and run in order. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { openConsole, runKupari, saveScreenshot } from "./fixture.js";
import {
  assertStopped,
  browser,
  confirmPayment,
  devnet,
  enterPayment,
  findPayButton,
  testSpending,
} from "./steps.js";

testSpending("a paid invoice needs an override, however it is spelled", 2500n, async (page) => {
  await devnet.runCommand("pay --member 0 --payee member-1 --amount 12.50 --invoice LA\u0308-1001");
  for (const payment of [
    { amount: "12,50", id: "l\u00e4-1001" },
    { amount: "13", invoice: "L\u00c41001" },
    { amount: "12,50", invoice: "l\u00e4 1001" },
  ]) {
    await page.keyboard.press("Escape");
    await enterPayment(page, payment);
    await assertStopped(page);
  }
  await saveScreenshot(page, "duplicate");
  await page.getByLabel("not a duplicate").check();
  await confirmPayment(page);
  await enterPayment(page, { amount: "12,50", invoice: "l\u00e4 1001" });
  await assertStopped(page);
});

testSpending("two suppliers may have the same invoice number", 300n, async (page) => {
  for (const amount of ["1", "2"]) {
    await enterPayment(page, { amount, id: "INV-7", payee: `member-${amount}` });
    await confirmPayment(page);
  }
  await enterPayment(page, { amount: "2", id: "inv 7", payee: "member-2" });
  await assertStopped(page);
});

testSpending("two clerks who pass every check at once pay once", 500n, async (page) => {
  const { page: otherPage } = await openConsole(browser, devnet.getNode());
  await enterPayment(page, { amount: "5", invoice: "RACE-1" });
  await enterPayment(otherPage, { amount: "5", invoice: "race 1" });
  await page.route(/payments\?wait/, (route) =>
    confirmPayment(otherPage).then(() => route.continue()),
  );
  await findPayButton(page).click();
  await assertStopped(page);
  await otherPage.close();
});

testSpending("a payment made during the review stops it", 600n, async (page) => {
  await enterPayment(page, { amount: "6", invoice: "RACE-2" });
  await findPayButton(page).waitFor();
  await devnet.runCommand("pay --member 0 --payee member-1 --amount 6 --invoice RACE-2");
  await findPayButton(page).click();
  await assertStopped(page);
});

testSpending("a retry is stopped if its invoice was paid another way", 400n, async (page) => {
  await page.route(/payments\?wait/, (route) => route.abort(), { times: 1 });
  await enterPayment(page, { amount: "4", invoice: "LOST-1" });
  await findPayButton(page).click();
  await page.getByText("may have been made").waitFor();
  await devnet.runCommand("pay --member 0 --payee member-1 --amount 4 --invoice LOST-1");
  await page.getByRole("button", { name: "Retry" }).click();
  await assertStopped(page);
});

testSpending("a refusal shows the shortfall, and the payment can be queued", 0n, async (page) => {
  await enterPayment(page, { amount: "9 000 000", id: "LARGE-1" });
  await findPayButton(page).click();
  const outcome = page.locator("#pay-outcome");
  await outcome.getByRole("heading", { name: "Not paid" }).waitFor();
  await outcome.getByText("Shortfall").waitFor();
  await saveScreenshot(page, "refused");
  await page.getByRole("button", { name: "Queue until funded" }).click();
  await findPayButton(page).click();
  await outcome.getByText("as soon as there are enough funds").waitFor();
});

testSpending("a double click or Back never skips the review or the result", 800n, async (page) => {
  await enterPayment(page, { amount: "8", invoice: "CLICK-1" });
  await findPayButton(page).waitFor();
  await page.goBack();
  await page.getByRole("dialog").waitFor({ state: "hidden" });
  await page.goForward();
  await page.getByRole("button", { name: "Review" }).dblclick({ delay: 100 });
  // However the window's size aligns the two buttons, this is what the second click would be.
  await findPayButton(page).hover();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  assert.ok(await findPayButton(page).isVisible());
  await page.setViewportSize({ width: 1366, height: 657 });
  await findPayButton(page).dblclick({ delay: 100 });
  await page.locator("#pay-outcome").getByText("Paid and final").waitFor();
});

testSpending("a payment that a restore holds is paid only after a review", 900n, async (page) => {
  const config = devnet.getNode().config_file;
  const backup = join(devnet.directory, "backup");
  await devnet.runCommand("devnet kill --node 1 --node 2");
  // Without a quorum the first payment stays pending, which keeps the second in the queue.
  for (const [id, amount] of Object.entries({ first: "2", held: "7" })) {
    await assert.rejects(
      devnet.runCommand(`pay --member 0 --payee member-3 --amount ${amount} --id ${id} --wait 1s`),
    );
  }
  await runKupari("backup", "--config", config, "--output-directory", backup);
  await devnet.runCommand("devnet wipe --node 0");
  await runKupari("restore", "--config", config, "--backup-directory", backup);
  await devnet.runCommand("devnet up");
  await page
    .locator("#waiting-payments tr")
    .filter({ hasText: /on hold.*−7\.00/ })
    .getByRole("button")
    .click();
  await saveScreenshot(page, "held");
  await page.getByRole("button", { name: "Confirm payment" }).click();
  await findPayButton(page).click();
  await page.getByRole("dialog").getByText("Paid and final").waitFor();
});
