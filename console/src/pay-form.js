/** @file The fields of the payment form. */

/** @import { ApiClient } from "./api.js" */
/** @import { Page, PaymentDraft } from "./types.js" */
import { formatAmount, parseAmount } from "./amount.js";
import { describeError } from "./api.js";
import { getElement } from "./dom.js";
import { createRandomId, derivePaymentId, MAX_IDENTIFIER_CHARS } from "./duplicates.js";
import { formatTime } from "./time.js";

const MAX_TEXT_CHARS = 140;
/** The form gets this event once it is filled with a new refund. */
export const REFUND_EVENT = "refund";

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

/** The member itself, which is no payee. */
let ownName = "";

/**
 * Returns the names of all members and light accounts.
 * @param {ApiClient} client
 */
export async function fetchAccountNames(client) {
  const names = [];
  /** @type {string | null} */
  let cursor = "";
  while (cursor !== null) {
    /** @type {Page<{name: string}>} */
    const page = await client.getJson("accounts", { limit: "10000", ...(cursor && { cursor }) });
    names.push(...page.data.map(({ name }) => name));
    cursor = page.next_cursor;
  }
  return names;
}

/** @param {string} text */
function showSuggestions(text) {
  const matches = [...payeeNames].filter(([key]) => key.includes(text.trim().toLowerCase()));
  getElement("members", HTMLElement).replaceChildren(
    ...matches.slice(0, MAX_SUGGESTION_COUNT).map(([, name]) => new Option(name)),
  );
}

/** @param {string[]} names */
function addPayeeNames(names) {
  for (const name of names.filter((name) => name !== ownName)) {
    payeeNames.set(name.toLowerCase(), name);
  }
  showSuggestions("");
}

/**
 * Makes `names` but `member` the valid payees. The inputs that suggest them list those that contain
 * the typed text.
 * @param {string[]} names
 * @param {string} member
 */
export function setPayeeNames(names, member) {
  ownName = member;
  addPayeeNames(names);
  for (const type of ["input", "focusin"]) {
    document.addEventListener(type, ({ target }) => {
      const isPayeeInput = target instanceof HTMLInputElement && target.list?.id === "members";
      if (isPayeeInput && payeeNames.size > MAX_SUGGESTION_COUNT) {
        showSuggestions(target.value);
      }
    });
  }
}

/**
 * Loads the names again if `text` is none of them, because its account may be newer than the sign-in.
 * Throws if that fails.
 * @param {ApiClient} client
 * @param {string} text
 */
export async function refreshPayeeNames(client, text) {
  const name = text.trim().normalize();
  if (name && findMemberName(name) === undefined) {
    const names = await fetchAccountNames(client).catch((error) => {
      throw new Error(`"${name}" cannot be looked up. ${describeError(error)}`);
    });
    addPayeeNames(names);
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
