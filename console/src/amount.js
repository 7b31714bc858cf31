/** @file Amounts as decimal text and as minor units. No amount is ever a floating-point number. */

const MINOR_PER_MAJOR = 100n;
const MAX_AMOUNT_MINOR = 2n ** 64n - 1n;
/** Commas are accepted only before a decimal point, where they cannot be a decimal mark. */
const GROUPED_AMOUNT = /^[1-9]\d{0,2}(,\d{3})+\.\d+$/;
const GROUPING = new Intl.NumberFormat("en-US");

/**
 * Converts decimal `text` to minor units. Throws if it is ambiguous, inexact or out of range.
 * @param {string} text
 */
export function parseAmount(text) {
  const trimmed = text.trim();
  const digits = GROUPED_AMOUNT.test(trimmed) ? trimmed.replaceAll(",", "") : trimmed;
  const [, whole, fraction = ""] = /^(\d+)(?:\.(\d+))?$/.exec(digits) ?? [];
  if (whole === undefined) {
    throw new Error("Write the amount with digits and a decimal point, such as 1250.50.");
  }
  if (fraction.length > 2) {
    throw new Error("The amount has more than two decimal places. Amounts are never rounded.");
  }
  const amountMinor = BigInt(whole + fraction.padEnd(2, "0"));
  if (amountMinor === 0n || amountMinor > MAX_AMOUNT_MINOR) {
    throw new Error(`The amount must be from 0.01 to ${formatAmount(MAX_AMOUNT_MINOR)}.`);
  }
  return amountMinor;
}

/** @param {string | bigint} amountMinor Not negative. */
export function formatAmount(amountMinor) {
  const amount = BigInt(amountMinor);
  const fraction = String(amount % MINOR_PER_MAJOR).padStart(2, "0");
  return `${GROUPING.format(amount / MINOR_PER_MAJOR)}.${fraction}`;
}

/** @param {{amount_minor: string, currency: string}} payment */
export function formatPaymentAmount({ amount_minor, currency }) {
  return `${formatAmount(amount_minor)} ${currency}`;
}
