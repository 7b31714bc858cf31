/** @file The devnet and the browser of one test file, and the steps that its tests share. */

/** @import { Browser, Locator, Page, Route } from "playwright-core" */
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { after, before, test } from "node:test";
import { Devnet, launchBrowser, openConsole, TIMEOUT_MS } from "./fixture.js";

export const SUBMISSION = /payments\?wait/;
export const devnet = new Devnet();
/** @type {Browser} */
export let browser;

before(async () => {
  browser = await launchBrowser();
  await devnet.start();
});
after(() => Promise.all([browser.close(), devnet.stop()]));

/**
 * Defines a test that starts signed in, and fails on any violation.
 * @param {string} name
 * @param {(page: Page) => Promise<void>} body
 */
export function testSignedIn(name, body) {
  test(name, async (context) => {
    const { page, violations } = await openConsole(browser, devnet.getNode());
    context.after(() => page.context().close());
    await page.getByText("Ready to pay").waitFor();
    await body(page);
    assert.deepEqual(violations, []);
  });
}

/**
 * Fills in the payment form and opens the review.
 * @param {Page} page
 * @param {{amount: string, id?: string, invoice?: string, reference?: string, payee?: string}} payment
 */
export async function enterPayment(
  page,
  { amount, id = "", invoice, reference, payee = "member-1" },
) {
  await page.getByRole("link", { name: "New payment" }).click();
  await page.locator("#pay-payee").fill(payee);
  await page.getByLabel("Amount").fill(amount);
  if (invoice !== undefined) {
    await page.getByLabel("Invoice number").fill(invoice);
  }
  if (reference !== undefined) {
    await page.locator("#pay-reference").fill(reference);
  }
  await page.locator("#pay-id").fill(id);
  await page.keyboard.press("Enter");
}

/**
 * @param {Page} page
 * @param {Record<string, string>} fields
 */
export async function searchPayments(page, fields) {
  await page.getByRole("link", { name: "Payments" }).click();
  for (const [label, value] of Object.entries(fields)) {
    await page.locator("#search-form").getByLabel(label).fill(value);
  }
  await page.getByRole("button", { name: "Search" }).click();
  return page.locator("#search-results");
}

/**
 * Clicks `button` and returns the path of the file that it downloads.
 * @param {Locator} button
 */
export async function downloadFile(button) {
  const [download] = await Promise.all([button.page().waitForEvent("download"), button.click()]);
  return download.path();
}

/** @returns {Promise<bigint>} */
export async function getAvailableMinor() {
  return BigInt(JSON.parse(await devnet.runCommand("balance --member 0 --json")).available_minor);
}

/**
 * Defines a test that must spend exactly `expectedMinor`.
 * @param {string} name
 * @param {bigint} expectedMinor
 * @param {(page: Page) => Promise<void>} body
 */
export function testSpending(name, expectedMinor, body) {
  testSignedIn(name, async (page) => {
    const initialMinor = await getAvailableMinor();
    await body(page);
    assert.equal(initialMinor - (await getAvailableMinor()), expectedMinor);
  });
}

/** @param {Page} page */
export function findPayButton(page) {
  return page.getByRole("dialog").getByRole("button", { name: /^Pay / });
}

/** @param {Page} page */
export async function confirmPayment(page) {
  await findPayButton(page).click();
  await page.locator("#pay-outcome").getByText("Paid and final").waitFor();
  await page.getByRole("button", { name: "New payment" }).click();
}

/** @param {Page} page */
export async function assertStopped(page) {
  await page.getByRole("dialog").getByText("The earlier payment").waitFor();
  assert.ok(await findPayButton(page).isDisabled());
}

/**
 * Holds the next request that matches `pattern`. `held` resolves to its route once it is made.
 * @param {Page} page
 * @param {RegExp} pattern
 */
export async function holdRequest(page, pattern) {
  const emitter = new EventEmitter();
  /** @type {Promise<Route>} */
  const held = once(emitter, "route", { signal: AbortSignal.timeout(TIMEOUT_MS) }).then(
    ([route]) => route,
  );
  await page.route(pattern, (route) => emitter.emit("route", route), { times: 1 });
  return { held };
}

/**
 * Confirms the open review, and fails its submission before it reaches the node. Returns that request.
 * @param {Page} page
 */
export async function dropSubmission(page) {
  const { held } = await holdRequest(page, SUBMISSION);
  await findPayButton(page).click();
  const route = await held;
  await route.abort();
  await page.getByText("may have been made").waitFor();
  return route.request();
}

/**
 * @param {Page} page
 * @param {string} name
 */
export function clickOutcomeButton(page, name) {
  return page.locator("#pay-outcome").getByRole("button", { name, exact: true }).click();
}
