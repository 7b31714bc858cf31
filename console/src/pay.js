/**
 * @file The payment form.
 *
 * A confirmed payment is stored in the browser before it is sent, and stays there until the node
 * gives a definite answer. Meanwhile the form is unavailable, also after a reload, and the only way
 * to send is to repeat the stored payment with its id.
 */

/** @import { ApiClient } from "./api.js" */
/** @import { Content } from "./dom.js" */
/** @import { NewPayment, Payment, Status } from "./types.js" */
import { formatPaymentAmount, parseAmount } from "./amount.js";
import { ApiError, describeError } from "./api.js";
import {
  closeDialog,
  createButton,
  createElement,
  createFieldList,
  createIsolatedText,
  getElement,
  setText,
  showDialog,
} from "./dom.js";
import { createPaymentDetails, listRemittanceFields } from "./payments.js";
import { formatTime, sleep } from "./time.js";

const MAX_TEXT_CHARS = 140;
const MAX_IDENTIFIER_CHARS = 35;
const POLL_DELAY_MS = 1000;

function createPaymentId() {
  const bytes = [...crypto.getRandomValues(new Uint8Array(12))];
  return `console-${bytes.map((byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

/** @param {string} name */
function getInput(name) {
  return getElement(`pay-${name}`, HTMLInputElement);
}

/**
 * Throws if the field is too long. The `maxlength` attribute would silently truncate pasted text.
 * @param {string} name
 * @param {number} maxChars
 */
function readText(name, maxChars) {
  const text = getInput(name).value.trim();
  const charCount = [...text].length;
  if (charCount > maxChars) {
    throw new Error(`The ${name} has ${charCount} characters, but the limit is ${maxChars}.`);
  }
  return text;
}

/**
 * Throws if a field is invalid.
 * @param {string[]} payees
 * @param {string} currency
 * @returns {NewPayment}
 */
function readPayment(payees, currency) {
  const payee = getInput("payee").value.trim();
  if (!payees.includes(payee)) {
    throw new Error(`No other member is named "${payee}". Choose a payee from the list.`);
  }
  const localTime = getInput("process-after").value;
  return {
    id: getInput("id").value.trim(),
    payee,
    amount_minor: String(parseAmount(getInput("amount").value)),
    currency,
    reference: readText("reference", MAX_TEXT_CHARS),
    memo: readText("memo", MAX_TEXT_CHARS),
    invoice: readText("invoice", MAX_IDENTIFIER_CHARS),
    shipment: readText("shipment", MAX_IDENTIFIER_CHARS),
    leg: readText("leg", MAX_IDENTIFIER_CHARS),
    on_insufficient_funds: getElement("pay-policy", HTMLSelectElement).value,
    priority: getElement("pay-priority", HTMLSelectElement).value,
    process_after: localTime ? new Date(localTime).toISOString() : null,
  };
}

/**
 * The form may be taller than the window.
 * @param {string} text
 */
function showError(text) {
  setText("pay-error", text);
  if (text) {
    getElement("pay-error", HTMLElement).scrollIntoView({ block: "center" });
  }
}

/** @param {NewPayment} payment */
function createSummary(payment) {
  const { id, payee, process_after } = payment;
  return createFieldList([
    ["Amount", createElement("strong", "", formatPaymentAmount(payment))],
    ["Payee", createIsolatedText(payee)],
    ...listRemittanceFields(payment),
    ["Not before", process_after && formatTime(process_after)],
    ["Payment id", createIsolatedText(id)],
  ]);
}

export class PaymentForm {
  #client;
  #keyPrefix;
  #form = getElement("pay-form", HTMLFormElement);
  #outcome = getElement("pay-outcome", HTMLElement);

  /**
   * @param {ApiClient} client
   * @param {Status} status
   * @param {string[]} payees
   */
  constructor(client, { member, currency }, payees) {
    this.#client = client;
    this.#keyPrefix = `kupari.unanswered/${member}/`;
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      try {
        this.#showReview(readPayment(payees, currency));
        setText("pay-error", "");
      } catch (error) {
        showError(error instanceof Error ? error.message : String(error));
      }
    });
    this.#startNextPayment();
  }

  #startNextPayment() {
    this.#form.reset();
    getInput("id").value = createPaymentId();
    const key = Object.keys(localStorage).find((key) => key.startsWith(this.#keyPrefix));
    if (key === undefined) {
      this.#showForm("");
    } else {
      this.#showUnknownOutcome(JSON.parse(localStorage[key]), "It got no answer when it was sent.");
    }
  }

  /** @param {string} errorText */
  #showForm(errorText) {
    this.#outcome.replaceChildren();
    this.#outcome.hidden = true;
    this.#form.hidden = false;
    getInput("payee").focus();
    showError(errorText);
  }

  /**
   * @param {string} title
   * @param {Content[]} content
   * @param {HTMLButtonElement[]} buttons
   */
  #showOutcome(title, content, buttons) {
    const actions = createElement("div", "actions", ...buttons);
    this.#outcome.replaceChildren(createElement("h2", "", title), ...content, actions);
    this.#form.hidden = true;
    this.#outcome.hidden = false;
    this.#outcome.focus();
  }

  /** @param {NewPayment} payment */
  #showReview(payment) {
    const button = createButton(`Pay ${formatPaymentAmount(payment)}`, "primary", () => {
      closeDialog();
      localStorage.setItem(this.#keyPrefix + payment.id, JSON.stringify(payment));
      void this.#submitPayment(payment, { isRetry: false });
    });
    const note = createElement("p", "note", "A payment is final and cannot be reversed.");
    showDialog("Review the payment", [createSummary(payment), note], [button]);
  }

  /**
   * @param {NewPayment} payment
   * @param {{isRetry: boolean}} options
   */
  async #submitPayment(payment, { isRetry }) {
    this.#showOutcome("Sending…", [createSummary(payment)], []);
    try {
      const { result, isReplay } = await this.#client.postJson("payments", { wait: "3s" }, payment);
      localStorage.removeItem(this.#keyPrefix + payment.id);
      const title =
        isReplay && !isRetry
          ? "This id was used before, so nothing more was paid"
          : "Payment submitted";
      void this.#followPayment(title, result);
    } catch (error) {
      // The refusal of a retry, say for a revoked token, says nothing about the first attempt.
      if (!isRetry && error instanceof ApiError && error.status < 500 && !error.isRetryable) {
        localStorage.removeItem(this.#keyPrefix + payment.id);
        this.#showForm(`Not paid. ${describeError(error)}`);
      } else {
        this.#showUnknownOutcome(payment, describeError(error));
      }
    }
  }

  /**
   * @param {NewPayment} payment
   * @param {string} cause
   */
  #showUnknownOutcome(payment, cause) {
    const explanation = `${cause} Retrying uses the same id, so it cannot pay twice. If you dismiss this instead, search for the id before you pay again.`;
    const dismissPayment = () => {
      localStorage.removeItem(this.#keyPrefix + payment.id);
      this.#startNextPayment();
    };
    this.#showOutcome(
      "This payment may have been made",
      [createSummary(payment), createElement("p", "", explanation)],
      [
        createButton("Retry", "primary", () => this.#submitPayment(payment, { isRetry: true })),
        createButton("Dismiss", "", dismissPayment),
      ],
    );
  }

  /**
   * Shows `payment`, and updates it until it is final or the user moves on.
   * @param {string} title
   * @param {Payment} payment
   */
  async #followPayment(title, payment) {
    const details = createElement("div", "", createPaymentDetails(payment));
    this.#showOutcome(
      title,
      [details],
      [createButton("New payment", "", () => this.#startNextPayment())],
    );
    const path = `payments/${encodeURIComponent(String(payment.id))}`;
    let latest = payment;
    while (details.isConnected && ["queued", "pending"].includes(latest.status)) {
      await sleep(POLL_DELAY_MS);
      latest = await this.#client.getJson(path).catch(() => latest);
      details.replaceChildren(createPaymentDetails(latest));
    }
  }
}
