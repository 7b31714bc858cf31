/** @file One payment, in a clerk's terms instead of the API's. */

/** @import { ListedPayment, NewPayment, Payment, PaymentStatus } from "./types.js" */
import { formatAmount, formatPaymentAmount } from "./amount.js";
import { createElement, createFieldList, createIsolatedText } from "./dom.js";
import { formatTime } from "./time.js";

/** @typedef {Payment | ListedPayment} AcceptedPayment */

/** @type {Record<PaymentStatus, {label: string, tone: string, meaning: string}>} */
const STATUSES = {
  queued: { label: "queued", tone: "warning", meaning: "Accepted, but not paid yet." },
  pending: {
    label: "sending",
    tone: "warning",
    meaning: "It is paid as soon as enough other members confirm it, and cannot be cancelled.",
  },
  saved: { label: "paid", tone: "good", meaning: "Paid and final." },
  settled: { label: "settled", tone: "good", meaning: "Paid and final, and in a statement." },
  refused: { label: "refused", tone: "bad", meaning: "Not paid." },
  cancelled: { label: "cancelled", tone: "bad", meaning: "Not paid." },
  expired: { label: "expired", tone: "bad", meaning: "Not paid, because it waited too long." },
};

/** @type {Record<string, {label?: string, tone?: string, meaning: string}>} By `waiting_on` or `refusal_reason`. */
const CAUSES = {
  funds: { meaning: "It is paid as soon as there are enough funds." },
  process_after: { label: "scheduled", meaning: "It is paid when its time comes." },
  recovery: { meaning: "It waits until your servers have recovered their records." },
  payee: { meaning: "It waits until the payee is online again." },
  confirmation: {
    label: "on hold",
    meaning:
      "Your servers lost their latest records, so it may have been paid or cancelled already. It is paid only if you confirm it.",
  },
  approval: { label: "to approve", meaning: "It is paid only if somebody else approves it." },
  release: {
    label: "reserved",
    meaning: "Its funds are reserved. It is paid when you release it.",
  },
  insufficient_funds: { meaning: "The funds were insufficient." },
  account_closed: { meaning: "The account is closed." },
  possible_duplicate: {
    label: "uncertain",
    tone: "warning",
    meaning: "Your servers lost their records, and may have paid it before. Ask the payee.",
  },
};

const MISSING_DETAILS_TEXT =
  "The payer's servers have not sent the reference and the other details yet. The amount is final.";

/** Marks the expired payment with which a dismissal uses up an id. */
export const DISMISSAL_MEMO = "Dismissed in the console";

/**
 * Returns whether the member has yet to compare the queued `payment` with its funds.
 * @param {AcceptedPayment} payment
 */
function mayLackFunds({ waiting_on }) {
  return ["funds", "earlier_payment", "quorum"].includes(waiting_on ?? "");
}

/** @param {AcceptedPayment} payment */
function describeStatus(payment) {
  const { status, waiting_on, refusal_reason } = payment;
  if (status === "expired" && payment.memo === DISMISSAL_MEMO) {
    return { label: "dismissed", tone: "bad", meaning: "Not paid, because it was dismissed." };
  }
  if (waiting_on === "process_after" && BigInt(payment.shortfall_minor ?? 0) > 0n) {
    const outcome = payment.on_insufficient_funds === "refuse" ? "is refused" : "is not paid";
    const meaning = `Unless funds arrive first, it ${outcome} when its time comes.`;
    return { label: "scheduled", tone: "warning", meaning };
  }
  if (
    payment.hold &&
    !payment.released_by &&
    ["funds", "process_after"].includes(waiting_on ?? "")
  ) {
    const condition = waiting_on === "funds" ? "there are enough" : "its time comes";
    const meaning = `It reserves its funds when ${condition}, and is paid only if you release it.`;
    return { ...STATUSES[status], ...CAUSES[waiting_on ?? ""], meaning };
  }
  if (status === "queued" && payment.on_insufficient_funds === "refuse" && mayLackFunds(payment)) {
    const meaning = "Not paid yet. It is refused if funds are missing when its turn comes.";
    return { ...STATUSES[status], meaning };
  }
  return { ...STATUSES[status], ...CAUSES[waiting_on ?? refusal_reason ?? ""] };
}

/** @param {AcceptedPayment} payment */
export function isPaid({ status }) {
  return STATUSES[status].tone === "good";
}

/** @param {AcceptedPayment} payment */
export function isFailed({ status }) {
  return STATUSES[status].tone === "bad";
}

/**
 * Returns whether `payment` was refused because the member may have paid it and lost the record.
 * @param {AcceptedPayment} payment
 */
export function isUncertain({ refusal_reason }) {
  return refusal_reason === "possible_duplicate";
}

/**
 * Returns false only if `payment` was never paid and never will be.
 * @param {AcceptedPayment} payment
 */
export function canBePaid(payment) {
  return !isFailed(payment) || isUncertain(payment);
}

/** @param {AcceptedPayment} payment */
export function createStatusBadge(payment) {
  const { label, tone } = describeStatus(payment);
  return createElement("span", `badge ${tone}`, label);
}

/**
 * @param {NewPayment | AcceptedPayment} payment
 * @returns {Parameters<typeof createFieldList>[0]}
 */
function listSubmittedFields(payment) {
  /** @param {string | null | undefined} text */
  const isolateText = (text) => text && createIsolatedText(text);
  return [
    ["Amount", createElement("strong", "", formatPaymentAmount(payment))],
    ["Payee", isolateText(payment.payee)],
    [
      "Reference",
      payment.reference === null ? MISSING_DETAILS_TEXT : isolateText(payment.reference),
    ],
    ["Memo", isolateText(payment.memo)],
    ["Invoice", isolateText(payment.invoice)],
    ["Shipment", isolateText(payment.shipment)],
    ["Leg", isolateText(payment.leg)],
    [
      "Refund of",
      payment.refund_of && `Payment ${payment.refund_of.sequence} of ${payment.refund_of.payer}`,
    ],
    ["Priority", payment.priority === "normal" ? null : payment.priority],
    ["Not before", payment.process_after && formatTime(payment.process_after)],
    ["Payment id", isolateText(payment.id)],
  ];
}

/** @param {NewPayment | AcceptedPayment} payment */
export function createPaymentSummary(payment) {
  const isQueued = "on_insufficient_funds" in payment && payment.on_insufficient_funds === "queue";
  const refusalNote = payment.process_after && "It is refused if funds are missing when it is due.";
  const isOverdue = Date.parse(payment.process_after ?? "") <= Date.now();
  return createFieldList([
    ...listSubmittedFields(payment),
    ["Due", isOverdue ? 'Now, because "Not before" has passed on this computer.' : null],
    [
      "Hold",
      payment.hold
        ? "It reserves the funds, and is paid only if it is released before it expires."
        : null,
    ],
    ["Without funds", isQueued ? "It waits for up to 24 hours." : refusalNote],
  ]);
}

/** @param {AcceptedPayment} payment */
function describeOtherRows({ atomic_count = 1, atomic_total_minor, currency }) {
  const total = atomic_total_minor && `, ${formatAmount(atomic_total_minor)} ${currency} in all`;
  return atomic_count > 1 ? `${atomic_count - 1} more${total ?? ""}. All are paid, or none.` : null;
}

/** @param {AcceptedPayment} payment */
function describeHold({ hold, status, waiting_on, released_by }) {
  if (!hold || status !== "queued" || waiting_on === "release") {
    return null;
  }
  const condition = "It is paid only if it is released before it expires.";
  if (waiting_on !== "approval") {
    return released_by ? "It has been released." : condition;
  }
  return released_by
    ? "It has been released already, so an approval pays it."
    : `An approval reserves the funds. ${condition} A release needs no further approval, and may come at any moment.`;
}

/** @param {AcceptedPayment} payment */
export function createPaymentDetails(payment) {
  const { meaning } = describeStatus(payment);
  return createFieldList([
    ["Status", createElement("span", "payment-status", createStatusBadge(payment), ` ${meaning}`)],
    [
      "Shortfall",
      payment.shortfall_minor && `${formatAmount(payment.shortfall_minor)} ${payment.currency}`,
    ],
    "timestamp" in payment
      ? [payment.recovered ? "Recovered from the payee" : "Time", formatTime(payment.timestamp)]
      : ["Accepted", formatTime(payment.accepted_at)],
    ["Payer", createIsolatedText(payment.payer)],
    ...listSubmittedFields(payment),
    ["Together with", describeOtherRows(payment)],
    ["Hold", describeHold(payment)],
    [
      "Suspended",
      payment.suspended
        ? "A token that submitted, approved or released it was revoked. Check that it is genuine."
        : null,
    ],
    ["Submitted by", payment.created_by],
    ["Approved by", payment.approved_by],
    ["Released by", payment.released_by],
    ["Cancelled by", payment.cancelled_by],
    ["Expires", payment.expires_at && formatTime(payment.expires_at)],
    ["Sequence number", payment.sequence?.toString()],
    ["Statement", payment.statement?.toString()],
  ]);
}
