/** @file A confirmed payment is never lost, nor sent unseen. The tests share one devnet and run in order. */

/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { openConsole } from "./fixture.js";
import {
  assertStopped,
  browser,
  clickOutcomeButton,
  confirmPayment,
  devnet,
  dropSubmission,
  enterPayment,
  findPayButton,
  holdRequest,
  SUBMISSION,
  searchPayments,
  testSpending,
} from "./steps.js";

const CHECK = /payment-checks/;

/** @param {Page} page */
async function retryPayment(page) {
  await clickOutcomeButton(page, "Retry");
  await page.locator("#pay-outcome").getByText("Paid and final").waitFor();
}

/** @param {Page} page */
function readFormValues(page) {
  return page
    .locator("#pay-form :is(input, select)")
    .evaluateAll((fields) => fields.map((field) => /** @type {HTMLInputElement} */ (field).value));
}

testSpending("a payment survives a sign-out during its second check", 100n, async (page) => {
  await enterPayment(page, { amount: "1" });
  await findPayButton(page).waitFor();
  const { held } = await holdRequest(page, CHECK);
  await findPayButton(page).click();
  await held;
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("API token").fill(devnet.getNode().token);
  await page.keyboard.press("Enter");
  await retryPayment(page);
});

testSpending("a refusal that arrives on another page survives a reload", 0n, async (page) => {
  const { held } = await holdRequest(page, SUBMISSION);
  await enterPayment(page, { amount: "8000000" });
  await findPayButton(page).click();
  await page.getByRole("link", { name: "Overview" }).click();
  await page.locator("#balances").waitFor();
  await (await held).continue();
  await page.getByText("Queue until funded").waitFor({ state: "attached" });
  await page.reload();
  await page.getByRole("link", { name: "New payment" }).click();
  await clickOutcomeButton(page, "Retry");
  await page.getByRole("heading", { name: "Not paid" }).waitFor();
});

testSpending("a running retry is visible, and cannot be dismissed", 200n, async (page) => {
  await enterPayment(page, { amount: "2" });
  await dropSubmission(page);
  const { held } = await holdRequest(page, CHECK);
  await clickOutcomeButton(page, "Retry");
  const check = await held;
  assert.deepEqual(await page.locator("#pay-outcome :is(h2, button)").allTextContents(), [
    "Checking…",
  ]);
  await check.continue();
  await page.getByText("Paid and final").waitFor();
});

for (const invoice of ["", "DISMISSED-1"]) {
  testSpending(
    `a dismissed payment of invoice "${invoice}" is not paid if it arrives later`,
    300n,
    async (page) => {
      await enterPayment(page, { amount: "3", invoice });
      const request = await dropSubmission(page);
      await clickOutcomeButton(page, "Dismiss");
      await page.locator("#pay-form").waitFor();
      assert.equal((await (await page.request.fetch(request)).json()).code, "id_conflict");
      await enterPayment(page, { amount: "3", invoice });
      await confirmPayment(page);
    },
  );
}

testSpending(
  "the invoice of a dismissed payment that never arrives can be paid",
  300n,
  async (page) => {
    await enterPayment(page, { amount: "3", invoice: "DISMISSED-2" });
    await dropSubmission(page);
    await clickOutcomeButton(page, "Dismiss");
    await enterPayment(page, { amount: "3", invoice: "DISMISSED-2" });
    await page.getByRole("dialog").getByText(/\/2$/).waitFor();
    await confirmPayment(page);
  },
);

for (const [dismissed, scheduled] of [
  [{ invoice: "INV-1001" }, { invoice: "INV-1010" }],
  [{ reference: "Rent" }, { reference: "Rent" }],
]) {
  testSpending(
    `a dismissal does not cancel another clerk's ${JSON.stringify(scheduled)}`,
    0n,
    async (page) => {
      const { page: otherPage } = await openConsole(browser, devnet.getNode(1));
      await otherPage.getByRole("link", { name: "New payment" }).click();
      await otherPage.getByLabel("Not before").fill("2999-01-02T03:04");
      await enterPayment(otherPage, { amount: "900", ...scheduled });
      await enterPayment(page, { amount: "5", ...dismissed });
      const { id } = (await dropSubmission(page)).postDataJSON();
      const { held } = await holdRequest(page, /payments\?wait|\/cancel/);
      await clickOutcomeButton(page, "Dismiss");
      const dismissal = await held;
      await findPayButton(otherPage).click();
      await otherPage.getByText("when its time comes").waitFor();
      await otherPage.close();
      await dismissal.continue();
      await page.getByRole("heading", { name: "Checking…" }).waitFor({ state: "hidden" });
      const url = `${devnet.getNode().url}/v1/payments/${encodeURIComponent(id)}`;
      const { status, amount_minor } = await (await devnet.sendRequest(url)).json();
      assert.deepEqual([status, amount_minor], ["queued", "90000"]);
      await page.getByText("Not sent, because another payment").waitFor();
    },
  );
}

testSpending("a dismissal whose response is lost can be repeated", 0n, async (page) => {
  await enterPayment(page, { amount: "4" });
  await dropSubmission(page);
  const { held } = await holdRequest(page, SUBMISSION);
  await clickOutcomeButton(page, "Dismiss");
  const dismissal = await held;
  assert.equal((await (await dismissal.fetch()).json()).status, "expired");
  await dismissal.abort();
  await clickOutcomeButton(page, "Dismiss");
  await page.getByText("its id was cancelled or dismissed").waitFor();
});

testSpending("dismissing a payment that has arrived shows it", 400n, async (page) => {
  await enterPayment(page, { amount: "4" });
  await page.request.fetch(await dropSubmission(page));
  await clickOutcomeButton(page, "Dismiss");
  await page.getByText("Paid and final").waitFor();
});

for (const id of ["", "TYPED-1"]) {
  testSpending(
    `Edit restores every field after a reload, with the id "${id}"`,
    0n,
    async (page) => {
      await page.getByRole("link", { name: "New payment" }).click();
      await page.getByLabel("Not before").fill("2999-01-02T03:04");
      await page.getByLabel("Priority").selectOption("high");
      await page.getByLabel("If funds are insufficient").selectOption("queue");
      await enterPayment(page, { amount: "5.00", id });
      const expected = await readFormValues(page);
      const request = await dropSubmission(page);
      await page.reload();
      await clickOutcomeButton(page, "Retry");
      await page.getByText("when its time comes").waitFor();
      await devnet.runCommand("cancel --member 0 --id", request.postDataJSON().id);
      await clickOutcomeButton(page, "Edit");
      assert.deepEqual(await readFormValues(page), expected);
    },
  );
}

testSpending(
  "a tab that was already open shows another tab's unanswered payment",
  600n,
  async (page) => {
    const { page: otherTab } = await openConsole(page.context(), devnet.getNode());
    await otherTab.getByText("Ready to pay").waitFor();
    await enterPayment(page, { amount: "6" });
    await dropSubmission(page);
    await otherTab.getByRole("link", { name: "New payment" }).click();
    await retryPayment(otherTab);
    await retryPayment(page);
  },
);

testSpending(
  "an open review is not sent while another tab's payment is unanswered",
  700n,
  async (page) => {
    const { page: otherTab } = await openConsole(page.context(), devnet.getNode());
    await enterPayment(otherTab, { amount: "7" });
    await findPayButton(otherTab).waitFor();
    await enterPayment(page, { amount: "7" });
    await page.request.fetch(await dropSubmission(page));
    await findPayButton(otherTab).click();
    await otherTab.getByText("The payment that you just entered was not sent").waitFor();
    await retryPayment(otherTab);
  },
);

for (const fields of [{}, { invoice: "OTHER-1" }, { reference: "OTHER-2" }]) {
  testSpending(
    `a retry of ${JSON.stringify(fields)} shows the payment that took its id`,
    800n,
    async (page) => {
      await enterPayment(page, { amount: "8", ...fields });
      const { id } = (await dropSubmission(page)).postDataJSON();
      const invoiceOptions = fields.invoice ? ["--invoice", fields.invoice] : [];
      await devnet.runCommand(
        "pay --member 0 --payee member-1 --amount 8 --reference changed --id",
        id,
        ...invoiceOptions,
      );
      await clickOutcomeButton(page, "Retry");
      await assertStopped(page);
    },
  );
}

testSpending(
  "a payment that an earlier version stored is retried with its id",
  900n,
  async (page) => {
    await enterPayment(page, { amount: "9", invoice: "OLD-01" });
    const payment = { ...(await dropSubmission(page)).postDataJSON(), id: "member-1/OLD01" };
    await page.evaluate((payment) => {
      localStorage.clear();
      localStorage.setItem(`kupari.unanswered/member-0/${payment.id}`, JSON.stringify(payment));
    }, payment);
    await page.reload();
    await retryPayment(page);
    await page.locator("#pay-outcome").getByText(payment.id).waitFor();
    assert.equal(await page.evaluate(() => localStorage.length), 0);
  },
);

for (const action of /** @type {const} */ (["continue", "abort"])) {
  testSpending(
    `a late cancellation (${action}) leaves another payment's dialog open`,
    0n,
    async (page) => {
      for (const id of [`${action}-first`, `${action}-second`]) {
        await devnet.runCommand(
          `pay --member 0 --payee member-2 --amount 99999999 --wait 0s --id ${id} --invoice ${id}`,
        );
      }
      const rows = (await searchPayments(page, {})).getByRole("row");
      const firstRow = rows.filter({ hasText: `${action}-first` });
      await firstRow.getByRole("button").click();
      const { held } = await holdRequest(page, /\/cancel/);
      await page.getByRole("button", { name: "Cancel payment" }).click();
      await page.keyboard.press("Escape");
      await rows
        .filter({ hasText: `${action}-second` })
        .getByRole("button")
        .click();
      await (await held)[action]();
      await (action === "abort"
        ? page.getByText("The server did not respond")
        : firstRow.getByText("cancelled", { exact: true })
      ).waitFor();
      assert.match(await page.getByRole("dialog").innerText(), /-second/);
    },
  );
}
