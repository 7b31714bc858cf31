/** @file The review of payments that a restore holds, and that were made under another id since. */

import { join } from "node:path";
import { runKupari } from "./fixture.js";
import { assertStopped, devnet, findPayButton, testSpending } from "./steps.js";

/** The options of a held payment, those of its replacement, and whether the review must stop. */
const CASES = /** @type {const} */ ([
  ["--amount 11 --id erp-1 --invoice INV-88", "--amount 11 --id INV-88", true],
  ["--amount 12 --id INV-89", "--amount 12 --id erp-2 --invoice inv89", true],
  ["--amount 13 --id INV-90", "--amount 13 --id inv90", true],
  ["--amount 14 --id erp-3 --invoice 91", "--amount 1 --id 91", false],
]);
const PAY_COMMAND = "pay --member 0 --payee member-1";

testSpending("an id counts as the invoice of a replacement", 3700n, async (page) => {
  const dueTime = new Date(Date.now() + 86_400_000).toISOString();
  for (const [held] of CASES) {
    await devnet.runCommand(`${PAY_COMMAND} ${held} --process-after ${dueTime}`);
  }
  const [config, backup] = [devnet.getNode().config_file, join(devnet.directory, "backup")];
  await runKupari("backup", "--config", config, "--output-directory", backup);
  await devnet.runCommand("devnet wipe --node 0");
  await runKupari("restore", "--config", config, "--backup-directory", backup);
  await devnet.runCommand("devnet up");
  for (const [held, replacement, isDuplicate] of CASES) {
    await devnet.runCommand(`${PAY_COMMAND} ${replacement}`);
    await page
      .locator("#waiting-payments tr")
      .filter({ hasText: new RegExp(`on hold.*−${held.split(" ")[1]}\\.00`) })
      .getByRole("button")
      .click();
    await page.getByRole("button", { name: "Confirm payment" }).click();
    await (isDuplicate ? assertStopped(page) : findPayButton(page).click({ trial: true }));
    await page.keyboard.press("Escape");
  }
});
