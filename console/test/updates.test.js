/** @file What the console shows is current and complete. The tests share one devnet and run in order. */

import assert from "node:assert/strict";
import { openConsole } from "./fixture.js";
import {
  assertStopped,
  clickOutcomeButton,
  confirmPayment,
  devnet,
  dropSubmission,
  enterPayment,
  findPayButton,
  getAvailableMinor,
  searchPayments,
  testSignedIn,
  testSpending,
} from "./steps.js";

testSignedIn("a shortfall and a duplicate review follow the payment", async (page) => {
  const amount = String((await getAvailableMinor()) / 100n + 100n);
  await devnet.runCommand(
    `pay --member 0 --payee member-1 --invoice SHORT-1 --wait 0s --amount ${amount}`,
  );
  await enterPayment(page, { amount: "1", invoice: "SHORT-1" });
  await assertStopped(page);
  await devnet.runCommand("pay --member 2 --payee member-0 --amount 60");
  await page.getByRole("dialog").getByText("40.00 EUR", { exact: true }).waitFor();
  await devnet.runCommand("pay --member 2 --payee member-0 --amount 10040");
  await page.getByRole("heading", { name: "Already paid" }).waitFor();
});

for (const [first, second] of [
  [{ reference: "Invoice 8842" }, { reference: "Invoice 8842", invoice: "8842" }],
  [{ invoice: "INV-4711" }, { invoice: "4711" }],
  [{ invoice: "INV-2027-001" }, { invoice: "Invoice INV-2027-001" }],
  [{ reference: "Freight", invoice: "77" }, { reference: "Freight" }],
]) {
  testSpending(`the review stops ${JSON.stringify([first, second])}`, 600n, async (page) => {
    await enterPayment(page, { amount: "6", ...first });
    await confirmPayment(page);
    await enterPayment(page, { amount: "6", ...second });
    await assertStopped(page);
  });
}

testSignedIn("a search by amount and part of an invoice survives a reload", async (page) => {
  const results = await searchPayments(page, { "Part of the number": "471", "Exact sum": "6" });
  await results.getByText("1 result").waitFor();
  await page.reload();
  await results.getByText("1 result").waitFor();
  await (await searchPayments(page, { "Exact sum": "7" })).getByText("No payments").waitFor();
});

testSignedIn("an account event survives a reload", async (page) => {
  await page.locator("#live-payments table").waitFor();
  await devnet.runCommand("settle --member 0");
  const notice = page.locator("#notices").getByText("is ready").first();
  await notice.waitFor();
  await page.reload();
  await notice.waitFor();
});

testSignedIn("closing Details with Escape does not pause the live payments", async (page) => {
  await page.locator("#live-payments").getByRole("button").first().click();
  await page.mouse.move(0, 0);
  await page.keyboard.press("Escape");
  await devnet.runCommand("pay --member 1 --payee member-0 --amount 1 --invoice AFTER-ESCAPE");
  await page.locator("#live-payments").getByText("AFTER-ESCAPE").waitFor();
});

testSpending("a scheduled overspend says that it will be refused", 0n, async (page) => {
  await page.getByRole("link", { name: "New payment" }).click();
  await page.getByLabel("Not before").fill("2999-01-02T03:04");
  await enterPayment(page, { amount: "8000000" });
  await page.getByRole("dialog").getByText("refused if funds are missing").waitFor();
  await findPayButton(page).click();
  await page.getByText("Unless funds arrive first, it is refused").waitFor();
});

testSpending(
  "an unanswered payment has a banner, and its dismissal keeps a draft",
  0n,
  async (page) => {
    const { page: otherTab } = await openConsole(page.context(), devnet.getNode());
    await enterPayment(otherTab, { amount: "222" });
    await findPayButton(otherTab).waitFor();
    await enterPayment(page, { amount: "111" });
    await dropSubmission(page);
    await findPayButton(otherTab).click();
    await page.getByRole("link", { name: "Overview" }).click();
    await page.getByRole("link", { name: "Resolve it" }).click();
    await clickOutcomeButton(page, "Dismiss");
    await page.getByText("Not paid, dismissed").waitFor();
    await clickOutcomeButton(otherTab, "Dismiss");
    await clickOutcomeButton(otherTab, "Return to your draft");
    assert.equal(await otherTab.locator("#pay-amount").inputValue(), "222");
    await (await searchPayments(page, {})).getByText("dismissed").waitFor();
    assert.ok(await page.locator("#unanswered").isHidden());
  },
);

testSignedIn(
  "without a quorum, the overview names the absent members and the pending payment",
  async (page) => {
    for (const memberIndex of [2, 3]) {
      await devnet.runCommand(`devnet kill --node ${memberIndex}`);
    }
    await page.getByText("Offline: member-2, member-3").waitFor();
    await page.getByText("All members").click();
    for (const text of ["member-1 online", "member-3 offline"]) {
      await page.locator("#member-list").getByText(text).waitFor();
    }
    await devnet.runCommand("pay --member 0 --payee member-1 --amount 77.77 --wait 0s");
    await page.locator("#pending-payments").getByText("77.77").waitFor();
    await devnet.runCommand(
      "pay --member 0 --payee member-1 --amount 88.88 --id late --process-after 2999-01-01T00:00Z",
    );
    await assert.rejects(devnet.runCommand("cancel --member 0 --id late --retry-timeout 0s"));
    const results = await searchPayments(page, {});
    await results.getByText("have not confirmed the latest cancellations").waitFor();
    await results.getByText("88.88").waitFor();
    await devnet.runCommand("devnet kill --node 0.1");
    await page.locator("#warnings").getByText("For your administrator").click();
    await page.getByText("no connection to server 1").waitFor();
  },
);
