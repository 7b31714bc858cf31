/** @file The layout on a phone, and a browser in another time zone. */

/** @import { TestContext } from "node:test" */
/** @import { Locator } from "playwright-core" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { openConsole } from "./fixture.js";
import { browser, devnet, holdRequest, searchPayments } from "./steps.js";

/** @param {TestContext} context */
async function openPhone(context) {
  const viewport = { width: 360, height: 640 };
  const profile = await browser.newContext({
    viewport,
    hasTouch: true,
    isMobile: true,
    timezoneId: "Asia/Calcutta",
  });
  context.after(() => profile.close());
  const { page } = await openConsole(profile, devnet.getNode());
  await page.getByText("Ready to pay").waitFor();
  return page;
}

/** @param {Locator} locator */
function isInViewport(locator) {
  return locator.evaluate((element) => {
    const { top, right, bottom } = element.getBoundingClientRect();
    return top >= 0 && right <= innerWidth && bottom <= innerHeight;
  });
}

test("no tab is cut off", async (context) => {
  const page = await openPhone(context);
  assert.ok(await isInViewport(page.getByRole("link", { name: "Statements" })));
});

test("Refund opens with its amount in view", async (context) => {
  const page = await openPhone(context);
  await devnet.runCommand("pay --member 2 --payee member-0 --amount 8 --invoice PHONE-2");
  await page.locator("#live-payments tr", { hasText: "PHONE-2" }).getByRole("button").click();
  await page.getByRole("dialog").getByRole("button", { name: "Refund" }).click();
  await page.locator("#pay-form").waitFor();
  await page.waitForFunction(() => {
    const { top = -1, bottom = 0 } =
      document.getElementById("pay-amount")?.getBoundingClientRect() ?? {};
    return top >= 0 && bottom <= innerHeight;
  });
});

test("a large amount wraps only between its groups of digits", async (context) => {
  const page = await openPhone(context);
  await page.setViewportSize({ width: 1280, height: 800 });
  const options = "--invoice PHONE-3 --process-after 2999-01-01T00:00Z";
  await devnet.runCommand(`pay --member 0 --payee member-1 --amount 80171992546382.62 ${options}`);
  const results = await searchPayments(page, { Invoice: "PHONE-3" });
  const cell = results.locator("td.amount", { hasText: "80,171,992,546,382.62" });
  const lineEnds = await cell.evaluate((element) => {
    const characters = [];
    const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
    for (let node = walker.nextNode(); node; node = walker.nextNode()) {
      for (const [offset, text] of [...(node.textContent ?? "")].entries()) {
        const range = document.createRange();
        range.setStart(node, offset);
        range.setEnd(node, offset + 1);
        characters.push({ text, top: [...range.getClientRects()].at(-1)?.top ?? 0 });
      }
    }
    const tops = characters.map(({ top }) => top);
    return characters
      .filter(({ top }, index) => (tops[index + 1] ?? top) > top)
      .map(({ text }) => text);
  });
  assert.deepEqual(
    lineEnds.filter((text) => text !== ","),
    [],
  );
});

test("a part of an invoice number matches whatever its punctuation is", async (context) => {
  const page = await openPhone(context);
  await devnet.runCommand("pay --member 0 --payee member-3 --amount 2 --invoice INV-4711-B");
  const results = await searchPayments(page, { "Part of the number": "inv 4711" });
  await results.getByText("INV-4711-B").waitFor();
  await searchPayments(page, { "Part of the number": "inv 4712" });
  await results.getByText("No payments.").waitFor();
  await searchPayments(page, { "Part of the number": "inv 4711" });
  await results.getByText("INV-4711-B").waitFor();
});

test("a period is requested under the current name of the browser's time zone", async (context) => {
  const page = await openPhone(context);
  await page.getByRole("link", { name: "Statements" }).click();
  await page.locator("#period-from").fill("2027-01-01");
  await page.locator("#period-to").fill("2027-01-31");
  const { held } = await holdRequest(page, /period-statement/);
  await page.locator("#period-downloads").getByRole("button").first().click();
  const { searchParams } = new URL((await held).request().url());
  assert.equal(searchParams.get("time_zone"), "Asia/Kolkata");
});
