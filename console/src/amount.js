/** @file Amounts as decimal text and as minor units. No amount is ever a floating-point number. */

const MINOR_PER_MAJOR = 100n;
const MAX_AMOUNT_MINOR = 2n ** 64n - 1n;
/** The integer, its group separator, the decimal mark and the fraction. `1,250` has a fraction. */
const AMOUNT = /^(\d+|[1-9]\d{0,2}([.,\s'’])\d{3}(?:\2\d{3})*)(?:([.,])(\d+))?$/;
const GROUPING = new Intl.NumberFormat("en-US");

/**
 * Converts decimal `text` to minor units. Throws if it is ambiguous, inexact or out of range.
 * @param {string} text
 */
export function parseAmount(text) {
  const [, whole, separator, mark, fraction = ""] = AMOUNT.exec(text.trim()) ?? [];
  if (whole === undefined || (mark && mark === separator)) {
    throw new Error("Write the amount in digits, such as 1250.50 or 1250,50.");
  }
  if (fraction.length === 3 && /^[1-9]\d{0,2}$/.test(whole)) {
    throw new Error(
      `${whole}${mark}${fraction} is ambiguous, and amounts are never rounded. Write ${whole}${fraction}, or use two decimal places.`,
    );
  }
  if (fraction.length > 2) {
    throw new Error("The amount has more than two decimal places. Amounts are never rounded.");
  }
  const amountMinor = BigInt(whole.replace(/\D/g, "") + fraction.padEnd(2, "0"));
  if (amountMinor === 0n || amountMinor > MAX_AMOUNT_MINOR) {
    throw new Error(`The amount must be from 0.01 to ${formatAmount(MAX_AMOUNT_MINOR)}.`);
  }
  return amountMinor;
}

/** @param {string | bigint} amountMinor */
export function formatAmount(amountMinor) {
  const isNegative = BigInt(amountMinor) < 0n;
  const amount = isNegative ? -BigInt(amountMinor) : BigInt(amountMinor);
  const fraction = String(amount % MINOR_PER_MAJOR).padStart(2, "0");
  return `${isNegative ? "−" : ""}${GROUPING.format(amount / MINOR_PER_MAJOR)}.${fraction}`;
}

/** @param {{amount_minor: string, currency: string}} payment */
export function formatPaymentAmount({ amount_minor, currency }) {
  return `${formatAmount(amount_minor)} ${currency}`;
}
