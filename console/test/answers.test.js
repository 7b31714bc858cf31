/** @file Reasons, statuses and figures that must be true. The tests share one devnet and run in order. */

/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { openConsole } from "./fixture.js";
import {
  browser,
  clickOutcomeButton,
  confirmPayment,
  devnet,
  dropSubmission,
  enterPayment,
  findPayButton,
  searchPayments,
  testSignedIn,
} from "./steps.js";

/**
 * Defines a test that is signed in with a new token.
 * @param {string} name
 * @param {string} rules The options of `kupari tokens create`.
 * @param {(page: Page) => Promise<void>} body
 */
function testWithToken(name, rules, body) {
  test(name, async (context) => {
    const token = (await devnet.runCommand(`tokens create --member 0 ${rules}`)).trim();
    const { page, violations } = await openConsole(browser, { ...devnet.getNode(), token });
    context.after(() => page.context().close());
    await page.getByText("Ready to pay").waitFor();
    await body(page);
    assert.deepEqual(violations, []);
  });
}

testWithToken(
  "a refusal names the token's limit and what it leaves",
  "--name limited --permissions read,pay --max-daily 10 --max-payment 8",
  async (page) => {
    await enterPayment(page, { amount: "7", invoice: "LIMIT-1" });
    await confirmPayment(page);
    await enterPayment(page, { amount: "4", invoice: "LIMIT-2" });
    await findPayButton(page).click();
    await page.getByText("Not paid. Your token's daily limit leaves only 3.00").waitFor();
    await enterPayment(page, { amount: "9", invoice: "LIMIT-3" });
    await dropSubmission(page);
    await clickOutcomeButton(page, "Dismiss");
    await page.getByText(/Not paid.*do not allow more than 8\.00 in one payment/).waitFor();
  },
);

testWithToken(
  "an approver's token is not called read-only, nor revoked when it may have expired",
  "--name approver --permissions read,approve",
  async (page) => {
    await page.getByRole("link", { name: "New payment" }).click();
    await page.getByText("can approve payments, but cannot enter them").waitFor();
    // The node's answer is the same for both.
    await devnet.runCommand("tokens revoke --member 0 --name approver");
    await page.getByText("was revoked or has expired").waitFor();
  },
);

test("an account that is newer than the sign-in can be paid and searched for", async (context) => {
  const profile = await browser.newContext();
  context.after(() => profile.close());
  /** @type {((page: Page) => Promise<void>)[]} */
  const actions = [
    async (page) => {
      await enterPayment(page, { amount: "1", payee: "member-3", invoice: "JOINED-1" });
      await confirmPayment(page);
    },
    async (page) => {
      const results = await searchPayments(page, { Counterparty: "member-3" });
      await results.getByText("JOINED-1").waitFor();
    },
  ];
  for (const runAction of actions) {
    await profile.route(
      /v1\/accounts/,
      async (route) => {
        const body = await (await route.fetch()).text();
        await route.fulfill({ body: body.replace('"member-3"', '"member-2"') });
      },
      { times: 1 },
    );
    const { page } = await openConsole(profile, devnet.getNode());
    await page.getByText("Ready to pay").waitFor();
    await runAction(page);
    await page.close();
  }
});

testSignedIn("entries and their balances come from one response", async (page) => {
  await devnet.runCommand("settle --member 0");
  await devnet.waitForStatus(`${devnet.getNode().url}/v1/statements/1`, 200);
  await page.route(/v1\/daily-statements\?/, async (route) => {
    const body = await (await route.fetch()).text();
    await route.fulfill({ body: body.replace(/"closing_minor":"\d+"/g, '"closing_minor":"1"') });
  });
  await page.getByRole("link", { name: "Statements" }).click();
  await page.locator("#day-results").getByRole("button", { name: "Entries" }).first().click();
  const dialog = page.getByRole("dialog");
  const lastBalance = await dialog.locator("td.balance").last().textContent();
  assert.equal(await dialog.locator("dd").last().textContent(), lastBalance);
  await dialog.getByText("Recorded (UTC)").waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

testSignedIn("the node decides whether a period's file is called incomplete", async (page) => {
  await page.getByRole("link", { name: "Statements" }).click();
  await page.getByLabel("Period starts").fill("2001-01-02");
  await page.getByLabel("Period ends").fill("2001-01-01");
  await page.getByText("The period ends before it starts").waitFor();
  await page.getByLabel("Period ends").fill("2999-01-01");
  const name = "statement-2001-01-02-to-2999-01-01";
  for (const suffix of ["-incomplete", ""]) {
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      page.locator("#period-form").getByRole("button", { name: "CSV" }).click(),
    ]);
    assert.equal(download.suggestedFilename(), `${name}${suffix}.csv`);
    await page.getByText(`Saved ${name}${suffix}.csv`).waitFor();
    await page.route(/period-statement/, async (route) => {
      const headers = { "Content-Disposition": `attachment; filename="${name}.csv"` };
      await route.fulfill({ response: await route.fetch(), headers });
    });
  }
});

testSignedIn("members are unknown while the own node does not answer", async (page) => {
  await page.route(/v1\/members/, async (route) => {
    const body = await (await route.fetch()).text();
    await route.fulfill({ body: body.replace(/("name":"member-1","closed":)false/, "$1true") });
  });
  await page.getByText("All members").click();
  await page.locator("#member-list").getByText("member-1 online, account closed").waitFor();
  await page.route(/v1\/(members|status)/, () => {});
  await page.locator("#member-list").getByText("member-2 unknown").waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

testSignedIn(
  "an outage promises no overspend, and no status after a cancellation",
  async (page) => {
    await devnet.runCommand("devnet kill --node 2 --node 3");
    await page.getByText("those that have funds are paid by themselves").waitFor();
    await devnet.runCommand("pay --member 0 --payee member-1 --amount 1 --wait 0s");
    await enterPayment(page, { amount: "900000000", invoice: "OVERSPEND" });
    await findPayButton(page).click();
    await page.locator("#pay-outcome").getByText("It is refused if funds are missing").waitFor();
    const results = await searchPayments(page, { Invoice: "OVERSPEND" });
    await results.locator("tr", { hasText: "OVERSPEND" }).getByRole("button").click();
    await page.getByRole("button", { name: "Cancel payment" }).click();
    await page.getByRole("dialog").getByText("It may have taken effect").waitFor();
    await devnet.runCommand("devnet up");
  },
);

test("a firm that has left does not count itself", async (context) => {
  await devnet.runCommand("devnet add-member");
  await devnet.runCommand("devnet remove-member --member 0");
  const { page } = await openConsole(browser, devnet.getNode());
  context.after(() => page.context().close());
  await page.getByText("4 of 4 members connected").waitFor();
});
