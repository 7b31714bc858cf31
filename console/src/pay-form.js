/** @file The fields of the payment form. */

/** @import { PaymentDraft } from "./types.js" */
import { formatAmount, parseAmount } from "./amount.js";
import { getElement } from "./dom.js";
import { createRandomId, derivePaymentId, MAX_IDENTIFIER_CHARS } from "./duplicates.js";
import { formatTime } from "./time.js";

const MAX_TEXT_CHARS = 140;

/** @param {string} name */
function readInput(name) {
  return getElement(`pay-${name}`, HTMLInputElement).value.trim().normalize();
}

/**
 * Throws if the field is too long. The `maxlength` attribute would silently truncate pasted text.
 * @param {string} name
 * @param {number} maxChars
 */
function readText(name, maxChars) {
  const text = readInput(name);
  const charCount = [...text].length;
  if (charCount > maxChars) {
    throw new Error(`The ${name} has ${charCount} characters, but the limit is ${maxChars}.`);
  }
  return text;
}

/** A longer list of suggestions makes the browser slow. */
const MAX_SUGGESTION_COUNT = 1_100;

/** @type {Map<string, string>} The names of the other accounts, by their lower case. */
const payeeNames = new Map();

/**
 * Makes `names` the valid payees. The inputs that suggest them list those that contain the typed text.
 * @param {string[]} names
 */
export function setPayeeNames(names) {
  for (const name of names) {
    payeeNames.set(name.toLowerCase(), name);
  }
  /** @param {string} text */
  const showSuggestions = (text) => {
    const matches = [...payeeNames].filter(([key]) => key.includes(text.trim().toLowerCase()));
    getElement("members", HTMLElement).replaceChildren(
      ...matches.slice(0, MAX_SUGGESTION_COUNT).map(([, name]) => new Option(name)),
    );
  };
  showSuggestions("");
  if (names.length > MAX_SUGGESTION_COUNT) {
    document.addEventListener("input", ({ target }) => {
      if (target instanceof HTMLInputElement && target.list?.id === "members") {
        showSuggestions(target.value);
      }
    });
  }
}

/**
 * Returns the registered name of the other account that `text` names in any letter case.
 * @param {string} text
 */
export function findMemberName(text) {
  return payeeNames.get(text.toLowerCase());
}

/**
 * Throws if a field is invalid.
 * @param {string} currency
 * @returns {PaymentDraft}
 */
export function readPayment(currency) {
  const payee = findMemberName(readInput("payee"));
  if (payee === undefined) {
    throw new Error(
      `No other member is named "${readInput("payee")}". Choose a payee from the list.`,
    );
  }
  const localTime = readInput("process-after");
  const payment = {
    id: readInput("id"),
    payee,
    amount_minor: String(parseAmount(readInput("amount"))),
    currency,
    reference: readText("reference", MAX_TEXT_CHARS),
    memo: readText("memo", MAX_TEXT_CHARS),
    invoice: readText("invoice", MAX_IDENTIFIER_CHARS),
    shipment: readText("shipment", MAX_IDENTIFIER_CHARS),
    leg: readText("leg", MAX_IDENTIFIER_CHARS),
    on_insufficient_funds: getElement("pay-policy", HTMLSelectElement).value,
    priority: getElement("pay-priority", HTMLSelectElement).value,
    process_after: localTime ? new Date(localTime).toISOString() : null,
    ...(readInput("refund-of") && {
      refund_of: { payer: payee, sequence: Number(readInput("refund-of")) },
    }),
    ...(getElement("pay-hold", HTMLSelectElement).value && { hold: true }),
  };
  const id = payment.id || derivePaymentId(payment) || createRandomId();
  return { payment: { ...payment, id }, typedId: payment.id };
}

/**
 * Sets every field. It is the inverse of `readPayment`.
 * @param {PaymentDraft} draft
 */
export function fillForm({ payment, typedId }) {
  const { payee, reference, memo, invoice, shipment, leg, process_after } = payment;
  const values = {
    id: typedId,
    payee,
    amount: formatAmount(payment.amount_minor),
    reference,
    memo,
    invoice,
    shipment,
    leg,
    "refund-of": String(payment.refund_of?.sequence ?? ""),
    "process-after": process_after ? formatTime(process_after).replace(" ", "T") : "",
  };
  for (const [name, value] of Object.entries(values)) {
    getElement(`pay-${name}`, HTMLInputElement).value = value;
  }
  getElement("pay-policy", HTMLSelectElement).value = payment.on_insufficient_funds;
  getElement("pay-priority", HTMLSelectElement).value = payment.priority;
  getElement("pay-hold", HTMLSelectElement).value = payment.hold ? "hold" : "";
}
