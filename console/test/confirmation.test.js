/** @file The review of payments that a restore holds, and that were made under another id since. */

import { join } from "node:path";
import { runKupari } from "./fixture.js";
import { assertStopped, devnet, findPayButton, searchPayments, testSpending } from "./steps.js";

/** The options of a held payment, those of its replacement, and whether the review must stop. */
const CASES = /** @type {const} */ ([
  ["--amount 11 --id erp-1 --invoice INV-88", "--amount 11 --id INV-88", true],
  ["--amount 12 --id INV-89", "--amount 12 --id erp-2 --invoice inv89", true],
  ["--amount 13 --id INV-90", "--amount 13 --id inv90", true],
  ["--amount 14 --id erp-3 --invoice 91", "--amount 1 --id 91", false],
  [
    "--amount 15 --id erp-4 --invoice 4711",
    "--amount 15 --id erp-5 --reference Invoice_4711",
    true,
  ],
  ["--amount 16 --id erp-6 --shipment S-7", "--amount 16 --id erp-7 --shipment S-7", true],
  [
    '--amount 17 --id erp-8 --metadata listed_invoices={"A-0608":[1,3]}',
    "--amount 2 --id erp-9 --invoice A-0612",
    true,
  ],
]);
const PAY_COMMAND = "pay --member 0 --payee member-1";

testSpending("an id, a reference or a shipment identifies a replacement", 7000n, async (page) => {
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
    await (await searchPayments(page, {}))
      .locator("tr")
      .filter({ hasText: new RegExp(`on hold.*−${held.split(" ")[1]}\\.00`) })
      .getByRole("button")
      .click();
    await page.getByRole("button", { name: "Confirm payment" }).click();
    await (isDuplicate ? assertStopped(page) : findPayButton(page).click({ trial: true }));
    await page.keyboard.press("Escape");
  }
});
