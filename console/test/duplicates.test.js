/** @file Which payments count as the same invoice. The tests share one devnet and run in order. */

import assert from "node:assert/strict";
import { openConsole } from "./fixture.js";
import {
  assertStopped,
  browser,
  confirmPayment,
  devnet,
  enterPayment,
  findPayButton,
  holdRequest,
  searchPayments,
  testSpending,
} from "./steps.js";

for (const [invoice, retyped] of Object.entries({
  "INV-0042": "INV-42",
  "A 2027 001": "A2027001",
  "B-2027-001": "B 2027/1",
  "C-2027-1": "C-2027-001",
  "RF18 5390 0754 7034": "RF18 53900 75470 34",
})) {
  testSpending(
    `${retyped} repeats ${invoice}, as an invoice or a reference`,
    100n,
    async (page) => {
      // An earlier version of the console chose this id.
      const id = `member-1/${invoice.replace(/\W/g, "")}`;
      await devnet.runCommand(
        `pay --member 0 --payee member-1 --amount 1 --id ${id} --invoice`,
        invoice,
      );
      for (const payment of [
        { amount: "2", invoice: retyped },
        { amount: "1", invoice: "", reference: retyped },
      ]) {
        await enterPayment(page, payment);
        await assertStopped(page);
        await page.keyboard.press("Escape");
      }
      await (await searchPayments(page, { Invoice: retyped })).getByText(invoice).waitFor();
    },
  );
}

for (const [first, second] of Object.entries({ "2027-1-12": "2027-11-2", "D-101": "D-11" })) {
  testSpending(`${first} and ${second} are two invoices, each paid once`, 300n, async (page) => {
    for (const [index, invoice] of [first, second].entries()) {
      await enterPayment(page, { amount: String(index + 1), invoice });
      await findPayButton(page).waitFor();
      assert.equal(await page.locator("#dialog-title").textContent(), "Review the payment");
      await confirmPayment(page);
    }
    await enterPayment(page, { amount: "3", invoice: first });
    await page.locator("#dialog .notice").getByText(first, { exact: true }).waitFor();
  });
}

for (const [first, second] of [
  [{ invoice: "E-1" }, { reference: "E-1" }],
  [{ invoice: "F-0042" }, { invoice: "F-42" }],
  [{ invoice: "G 2027 001" }, { invoice: "G2027001" }],
  [{ invoice: "H-2027-001" }, { invoice: "H-2027-1" }],
  [{ invoice: "I-1", id: "typed-a" }, { invoice: "I-1" }],
  [
    { invoice: "J-1", id: "typed-b" },
    { invoice: "J-1", id: "typed-c" },
  ],
]) {
  testSpending(
    `concurrent payments ${JSON.stringify([first, second])} pay once`,
    500n,
    async (page) => {
      const { page: otherPage } = await openConsole(browser, devnet.getNode(1));
      const submissions = [];
      for (const current of [page, otherPage]) {
        const { held } = await holdRequest(current, /payments\?wait/);
        await enterPayment(current, { amount: "5", ...(current === page ? first : second) });
        await findPayButton(current).click();
        submissions.push(await held);
      }
      await submissions[0]?.continue();
      await page.getByText("Paid and final").waitFor();
      await submissions[1]?.continue();
      await assertStopped(otherPage);
      await otherPage.close();
    },
  );
}

testSpending("one reference pays many amounts, each once", 210n, async (page) => {
  await enterPayment(page, { amount: "0.20", reference: "Rent" });
  const id = await page.locator("#dialog dd").last().textContent();
  for (let number = 1; number < 20; number++) {
    await devnet.runCommand(
      `pay --member 0 --payee member-1 --reference Rent --amount ${(number / 100).toFixed(2)} --id`,
      number === 1 ? `${id}` : `${id}/${number}`,
    );
  }
  await findPayButton(page).click();
  await page.getByRole("dialog").getByText(`${id}/20`).waitFor();
  await confirmPayment(page);
  await enterPayment(page, { amount: "0.07", reference: "rent" });
  await assertStopped(page);
});

testSpending("an invoice is recognized beside a label, a remark or another", 700n, async (page) => {
  for (const options of [
    "--amount 1 --invoice INV-4711",
    "--amount 2 --invoice INV-8117/INV-8118",
  ]) {
    await devnet.runCommand(`pay --member 0 --payee member-1 ${options}`);
  }
  await devnet.runCommand(
    "pay --member 0 --payee member-1 --amount 4 --reference",
    "Freight invoice 5521",
  );
  const forms = ["No.4711", "Invoice No.4711", "Rechnung-4711", "INV-4711 (reminder)", "INV-8118"];
  for (const payment of [
    ...forms.map((invoice) => ({ amount: "1", invoice })),
    { amount: "4", invoice: "", reference: "Invoice 5521" },
  ]) {
    await enterPayment(page, payment);
    await assertStopped(page);
    await page.keyboard.press("Escape");
  }
});
