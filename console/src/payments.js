/** @file The table of payments, and one payment's details with its receipt. */

/** @import { ApiClient } from "./api.js" */
/** @import { ListedPayment, NewPayment, Payment, PaymentStatus } from "./types.js" */
import { formatAmount, formatPaymentAmount } from "./amount.js";
import { describeError } from "./api.js";
import {
  createButton,
  createElement,
  createFieldList,
  createIsolatedText,
  createTable,
  showDialog,
} from "./dom.js";
import { formatTime } from "./time.js";

/** @type {Record<PaymentStatus, {tone: string, meaning: string}>} */
const STATUSES = {
  queued: { tone: "warning", meaning: "Accepted, but not paid yet." },
  pending: { tone: "warning", meaning: "Signed. It is paid as soon as a quorum endorses it." },
  saved: { tone: "good", meaning: "Paid and final." },
  settled: { tone: "good", meaning: "Paid, and included in the ledger's balances." },
  refused: { tone: "bad", meaning: "Not paid. Another attempt needs a new id." },
  cancelled: { tone: "bad", meaning: "Not paid." },
  expired: { tone: "bad", meaning: "Not paid." },
};

/** @param {PaymentStatus} status */
function createStatusBadge(status) {
  return createElement("span", `badge ${STATUSES[status].tone}`, status);
}

/** @param {ListedPayment} payment */
function createSignedAmount({ direction, status, amount_minor }) {
  const className = STATUSES[status].tone === "bad" ? "unpaid" : direction;
  const sign = direction === "incoming" ? "+" : "−";
  return createElement("span", className, sign + formatAmount(amount_minor));
}

/** @param {ListedPayment} payment */
function createCounterparty({ direction, payer, payee }) {
  const [preposition, name] = direction === "incoming" ? ["from ", payer] : ["to ", payee];
  return createElement(
    "span",
    "",
    createElement("span", "note", preposition),
    createIsolatedText(name),
  );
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
      { title: "Time", className: "time", createCell: (it) => formatTime(it.timestamp) },
      { title: "Counterparty", className: "counterparty", createCell: createCounterparty },
      {
        title: "Reference",
        className: "",
        createCell: (it) => createIsolatedText(it.reference ?? ""),
      },
      { title: "Status", className: "status", createCell: (it) => createStatusBadge(it.status) },
      {
        title: `Amount (${payments[0]?.currency})`,
        className: "amount",
        createCell: createSignedAmount,
      },
      {
        title: "",
        className: "action",
        createCell: (it) => createButton("Details", "link", () => showPaymentDialog(client, it)),
      },
    ],
    payments,
  );
}

/**
 * @param {NewPayment | Payment | ListedPayment} payment
 * @returns {Parameters<typeof createFieldList>[0]}
 */
export function listRemittanceFields({ reference, memo, invoice, shipment, leg }) {
  const texts = {
    Reference: reference,
    Memo: memo,
    Invoice: invoice,
    Shipment: shipment,
    Leg: leg,
  };
  return Object.entries(texts).map(([label, text]) => [label, text && createIsolatedText(text)]);
}

/** @param {Payment | ListedPayment} payment */
export function createPaymentDetails(payment) {
  const { status, id, sequence } = payment;
  return createFieldList([
    [
      "Status",
      createElement("span", "", createStatusBadge(status), ` ${STATUSES[status].meaning}`),
    ],
    ["Waiting on", payment.waiting_on?.replaceAll("_", " ")],
    ["Shortfall", payment.shortfall_minor && formatAmount(payment.shortfall_minor)],
    ["Reason", payment.refusal_reason?.replaceAll("_", " ")],
    ["Amount", createElement("strong", "", formatPaymentAmount(payment))],
    ["Payer", createIsolatedText(payment.payer)],
    ["Payee", createIsolatedText(payment.payee)],
    ...listRemittanceFields(payment),
    ["Priority", payment.priority],
    ["Not before", payment.process_after && formatTime(payment.process_after)],
    ["Payment id", id && createIsolatedText(id)],
    ["Sequence number", sequence?.toString()],
    ["Time", formatTime("timestamp" in payment ? payment.timestamp : payment.accepted_at)],
  ]);
}

/**
 * @param {ApiClient} client
 * @param {ListedPayment} payment
 */
function showPaymentDialog(client, payment) {
  const { payer, sequence, status, id } = payment;
  const details = createElement("div", "", createPaymentDetails(payment));
  const errorText = createElement("p", "error");
  errorText.role = "alert";
  /** @param {unknown} error */
  const showError = (error) => errorText.replaceChildren(describeError(error));
  const buttons = [];
  if (STATUSES[status].tone === "good" && sequence !== null) {
    const path = `receipts/${encodeURIComponent(payer)}/${sequence}`;
    const downloadReceipt = () =>
      client.downloadFile(path, {}, `receipt-${payer}-${sequence}.json`).catch(showError);
    buttons.push(createButton("Download receipt", "primary", downloadReceipt));
  }
  if (status === "queued" && id !== null) {
    const cancelPayment = () =>
      client
        .postJson(`payments/${encodeURIComponent(id)}/cancel`)
        .then(({ result }) => details.replaceChildren(createPaymentDetails(result)), showError);
    buttons.push(createButton("Cancel payment", "", cancelPayment));
  }
  showDialog("Payment", [details, errorText], buttons);
}
