/** @file The table of payments, and one payment's details with its receipt. */

/** @import { ApiClient } from "./api.js" */
/** @import { Direction, ListedPayment, Page, Payment } from "./types.js" */
import { formatAmount } from "./amount.js";
import { describeError } from "./api.js";
import { createPaymentDetails, createStatusBadge, isFailed, isPaid } from "./details.js";
import { createButton, createElement, createIsolatedText, createTable, showDialog } from "./dom.js";
import { createDownloadButton, RECEIPT_FORMAT } from "./download.js";
import { showReview } from "./review.js";
import { formatTime, sleep } from "./time.js";

const POLL_DELAY_MS = 1000;

/**
 * @param {{direction: Direction, amount_minor: string}} entry
 * @param {string} className
 */
export function createSignedAmount({ direction, amount_minor }, className) {
  const sign = direction === "incoming" ? "+" : "−";
  return createElement("span", className, sign + formatAmount(amount_minor));
}

/**
 * @param {Direction} direction
 * @param {string} name
 */
export function createCounterparty(direction, name) {
  const preposition = createElement("span", "note", direction === "incoming" ? "from " : "to ");
  return createElement("span", "", preposition, createIsolatedText(name));
}

/** @param {{invoice?: string, reference: string | null}} entry */
export function createPurpose({ invoice, reference }) {
  const texts = [invoice, invoice && reference && " · ", reference];
  return createElement("span", "", ...texts.map((text) => createIsolatedText(text ?? "")));
}

/**
 * @param {ApiClient} client
 * @param {ListedPayment[]} payments
 */
export function createPaymentTable(client, payments) {
  if (payments.length === 0) {
    return createElement("p", "empty", "No payments.");
  }
  return createTable(
    "payments",
    [
      { title: "Time", className: "time", createCell: ({ timestamp }) => formatTime(timestamp) },
      {
        title: "Counterparty",
        className: "counterparty",
        createCell: ({ direction, payer, payee }) =>
          createCounterparty(direction, direction === "incoming" ? payer : payee),
      },
      { title: "Invoice and reference", className: "purpose", createCell: createPurpose },
      { title: "Status", className: "status", createCell: createStatusBadge },
      {
        title: `Amount (${payments[0]?.currency})`,
        className: "amount",
        createCell: (payment) =>
          createSignedAmount(payment, isFailed(payment) ? "unpaid" : payment.direction),
      },
      {
        title: "",
        className: "action",
        createCell: (payment) =>
          createButton("Details", "link", () => showPaymentDialog(client, payment)),
      },
    ],
    payments,
  );
}

/** @param {Payment | ListedPayment} payment An outgoing one. */
function getPaymentPath({ id }) {
  return `payments/${encodeURIComponent(String(id))}`;
}

/**
 * Returns the next state of an unfinished payment, or null if there is none while `isShown`.
 * @param {ApiClient} client
 * @param {Payment | ListedPayment} payment
 * @param {() => boolean} isShown
 */
export async function waitForChange(client, payment, isShown) {
  while (!isPaid(payment) && !isFailed(payment) && isShown()) {
    await sleep(POLL_DELAY_MS);
    /** @type {Payment | null} */
    const latest = await client.getJson(getPaymentPath(payment)).catch(() => null);
    if (latest && (latest.status !== payment.status || latest.waiting_on !== payment.waiting_on)) {
      return isShown() ? latest : null;
    }
  }
  return null;
}

/**
 * Returns another payment of the invoice of a held payment, which may have replaced it.
 * @param {ApiClient} client
 * @param {Payment | ListedPayment} payment
 */
async function findReplacement(client, { id, payee, invoice, reference }) {
  const text = invoice || reference;
  if (!text) {
    return undefined;
  }
  const query = { direction: "outgoing", counterparty: payee, text_match: "loose" };
  /** @type {Page<ListedPayment>} */
  const page = await client.getJson("payments", {
    ...query,
    [invoice ? "invoice" : "reference"]: text,
  });
  return page.data.find((other) => other.id !== id && !isFailed(other));
}

/**
 * @param {ApiClient} client
 * @param {Payment | ListedPayment} payment
 * @param {string} errorText
 */
async function showPaymentDialog(client, payment, errorText = "") {
  const { payer, sequence } = payment;
  /** @param {unknown} error */
  const showError = (error) => void showPaymentDialog(client, payment, describeError(error));
  /** @param {"cancel" | "confirm"} action */
  const changePayment = (action) =>
    client
      .postJson(`${getPaymentPath(payment)}/${action}`)
      .then(({ result }) => void showPaymentDialog(client, result), showError);
  const buttons = [];
  if (isPaid(payment) && sequence !== null) {
    const path = `receipts/${encodeURIComponent(payer)}/${sequence}`;
    buttons.push(
      createDownloadButton(client, path, `receipt-${payer}-${sequence}`, RECEIPT_FORMAT, "primary"),
    );
  }
  if (client.canPay && payment.status === "queued") {
    buttons.push(createButton("Cancel payment", "", () => changePayment("cancel")));
  }
  if (client.canPay && payment.waiting_on === "confirmation") {
    const reviewPayment = () =>
      findReplacement(client, payment).then(
        (earlier) => showReview(payment, earlier, () => changePayment("confirm")),
        showError,
      );
    buttons.push(createButton("Confirm payment", "primary", reviewPayment));
  }
  const details = createPaymentDetails(payment);
  const alert = Object.assign(createElement("p", "error", errorText), { role: "alert" });
  showDialog("Payment", errorText ? [alert, details] : [details], buttons);
  const latest = await waitForChange(client, payment, () => details.checkVisibility());
  if (latest) {
    void showPaymentDialog(client, latest);
  }
}
