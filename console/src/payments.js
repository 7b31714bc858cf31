/** @file The table of payments, and one payment's details with its receipt. */

/** @import { ApiClient } from "./api.js" */
/** @import { Column } from "./dom.js" */
/** @import { Direction, ListedPayment, Page, Payment, PaymentCheck } from "./types.js" */
import { formatAmount, formatPaymentAmount } from "./amount.js";
import { ApiError, describeError, findAllowedAmount } from "./api.js";
import { canBePaid, createPaymentDetails, createStatusBadge, isPaid } from "./details.js";
import {
  closeDialog,
  createButton,
  createElement,
  createIsolatedText,
  createTable,
  getElement,
  showDialog,
  showErrorToast,
} from "./dom.js";
import { createDownloadButton, RECEIPT_FORMAT } from "./download.js";
import { createRandomId, decodeListedInvoices } from "./duplicates.js";
import { fillForm, REFUND_EVENT } from "./pay-form.js";
import { getPaymentPath, waitForChange } from "./payment-updates.js";
import { showReview } from "./review.js";
import { formatTime } from "./time.js";

/** The number of newest payments with one text among which a replacement is searched for. */
const REPLACEMENT_SEARCH_LIMIT = 100;
const MAX_PAGE_LIMIT = 1000;
/** By the last segment of the action's path. */
const ACTIVITIES = {
  approve: "Approving",
  cancel: "Cancelling",
  confirm: "Confirming",
  release: "Releasing",
};

/**
 * @param {{direction: Direction, amount_minor: string}} entry
 * @param {string} className
 */
export function createSignedAmount({ direction, amount_minor }, className) {
  const sign = direction === "incoming" ? "+" : "−";
  return createElement("span", className, sign + formatAmount(amount_minor));
}

/**
 * Lets the amount in `element` wrap between its groups of digits, and returns `element`.
 * @param {HTMLElement} element
 */
function allowWrapping(element) {
  const groups = element.textContent.split(/(?<=,)/);
  element.replaceChildren(...groups.flatMap((it) => [createElement("wbr", ""), it]).slice(1));
  return element;
}

/**
 * @param {Direction} direction
 * @param {string} name
 */
export function createCounterparty(direction, name) {
  const preposition = createElement("span", "note", direction === "incoming" ? "from " : "to ");
  return createElement("span", "", preposition, createIsolatedText(name));
}

/** @param {{invoice?: string, reference: string | null, type?: string}} entry */
export function createPurpose({ invoice, reference, type = "payment" }) {
  if (reference === null && type === "payment") {
    return createElement("span", "note", "Details have not arrived yet");
  }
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
      {
        title: "Time",
        className: "time",
        createCell: ({ timestamp, recovered }) =>
          `${recovered ? "Before " : ""}${formatTime(timestamp)}`,
      },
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
          allowWrapping(
            createSignedAmount(payment, canBePaid(payment) ? payment.direction : "unpaid"),
          ),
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

/**
 * Returns the first `limit` results of a search. The node may end a page early.
 * @param {ApiClient} client
 * @param {Record<string, string>} query
 * @param {number} limit
 */
export async function listPayments(client, query, limit) {
  /** @type {ListedPayment[]} */
  const payments = [];
  /** @type {string | null} */
  let cursor = null;
  do {
    /** @type {Page<ListedPayment>} */
    const page = await client.getJson("payments", {
      ...query,
      limit: String(Math.min(limit - payments.length, MAX_PAGE_LIMIT)),
      ...(cursor && { cursor }),
    });
    payments.push(...page.data);
    cursor = page.next_cursor;
  } while (cursor !== null && payments.length < limit);
  return payments;
}

/**
 * Fills `container` with every payment of the atomic request of `payment`. Returns whether it could.
 * @param {ApiClient} client
 * @param {Payment | ListedPayment} payment
 * @param {HTMLElement} container
 */
async function showAtomicRows(client, { atomic_id = "", atomic_count = 1, currency }, container) {
  try {
    const query = { atomic_id, status: "queued", order: "oldest" };
    const rows = await listPayments(client, query, atomic_count);
    /** @type {Column<ListedPayment>[]} */
    const columns = [
      {
        title: "Payee",
        className: "counterparty",
        createCell: (it) => createIsolatedText(it.payee),
      },
      {
        title: "Payment id",
        className: "purpose",
        createCell: (it) => createIsolatedText(it.id ?? ""),
      },
      { title: "Invoice and reference", className: "purpose", createCell: createPurpose },
      {
        title: `Amount (${currency})`,
        className: "amount",
        createCell: (it) => allowWrapping(createElement("span", "", formatAmount(it.amount_minor))),
      },
    ];
    const isComplete = rows.length === atomic_count;
    container.replaceChildren(
      isComplete ? createTable("payments", columns, rows) : "Not all of them are queued any more.",
    );
    return isComplete;
  } catch (error) {
    container.replaceChildren(
      createElement("p", "error", `They cannot be listed. ${describeError(error)}`),
    );
    return false;
  }
}

/**
 * Returns the payments that `payment` may repeat by the node's rule, which include itself.
 * @param {ApiClient} client
 * @param {Payment | ListedPayment} payment
 */
async function listDuplicates(client, payment) {
  const { id, payee, amount_minor, reference, memo, invoice, shipment, leg, refund_of } = payment;
  const row = { id, payee, amount_minor, reference, memo, invoice, shipment, leg, refund_of };
  const rows = [
    row,
    ...decodeListedInvoices(payment.metadata).map((invoice) => ({ ...row, invoice })),
  ];
  /** @type {ListedPayment[]} */
  const payments = [];
  /** @type {string | null} */
  let cursor = null;
  do {
    /** @type {{result: Page<ListedPayment>}} */
    const { result } = await client.postJson(
      "payment-checks/duplicates",
      cursor ? { cursor } : {},
      rows,
    );
    payments.push(...result.data);
    cursor = result.next_cursor;
  } while (cursor !== null && payments.length < REPLACEMENT_SEARCH_LIMIT);
  return payments;
}

/**
 * Returns another payment of the invoice of a held payment, which may have replaced it. As in
 * the node's check, an id counts as an invoice number only if the amounts are equal.
 * @param {ApiClient} client
 * @param {Payment | ListedPayment} payment
 */
async function findReplacement(client, payment) {
  const { id, payee, amount_minor, invoice, reference } = payment;
  const query = { direction: "outgoing", counterparty: payee, text_match: "loose" };
  /**
   * @param {string} field
   * @param {string | null} text
   * @param {boolean} requiresEqualAmount
   */
  const listMatches = async (field, text, requiresEqualAmount) => {
    const matches = text
      ? await listPayments(client, { ...query, [field]: text }, REPLACEMENT_SEARCH_LIMIT)
      : [];
    return matches.filter((other) => !requiresEqualAmount || other.amount_minor === amount_minor);
  };
  const results = await Promise.all([
    listDuplicates(client, payment),
    ...["invoice", "reference", "id"].flatMap((field) => [
      listMatches(field, invoice || reference, field === "id"),
      listMatches(field, id, true),
    ]),
  ]);
  return results.flat().find((other) => other.id !== id && canBePaid(other));
}

/**
 * Returns a refund of what earlier refunds leave of `original`. Throws if that is nothing.
 * @param {ApiClient} client
 * @param {ListedPayment} original
 */
async function createRefund(client, { payer, sequence, amount_minor, currency }) {
  const payment = {
    ...{ id: createRandomId(), reference: "", memo: "", invoice: "", shipment: "", leg: "" },
    ...{ payee: payer, amount_minor, currency, refund_of: { payer, sequence: Number(sequence) } },
    ...{ on_insufficient_funds: "refuse", priority: "normal", process_after: null },
  };
  /** @type {{result: {data: [PaymentCheck]}}} */
  const { result } = await client.postJson("payment-checks", {}, [payment]);
  const problem = result.data[0].error;
  if (problem?.code !== "refund_exceeded") {
    return payment;
  }
  const error = new ApiError(problem);
  const remainder = findAllowedAmount(error) ?? "0";
  if (remainder === "0") {
    throw error;
  }
  return { ...payment, amount_minor: remainder };
}

/**
 * Opens the payment form with a refund of the rest of `original`, which the user can lower.
 * @param {ApiClient} client
 * @param {ListedPayment} original
 */
function startRefund(client, original) {
  return awaitInDialog(client, original, "Checking", createRefund(client, original), (payment) => {
    const form = getElement("pay-form", HTMLFormElement);
    fillForm({ payment, typedId: "" });
    form.dispatchEvent(new Event(REFUND_EVENT));
    closeDialog();
    location.hash = "pay";
  });
}

/**
 * Shows `payment` without buttons until `request` ends. Calls `onResult` only if that dialog is
 * still open, so that a late response never replaces another one.
 * @template T
 * @param {ApiClient} client
 * @param {Payment | ListedPayment} payment
 * @param {string} activity
 * @param {Promise<T>} request
 * @param {(result: T) => unknown} onResult
 */
async function awaitInDialog(client, payment, activity, request, onResult) {
  const details = createPaymentDetails(payment);
  showDialog(`${activity}…`, [details], []);
  try {
    const result = await request;
    if (details.checkVisibility()) {
      onResult(result);
    }
  } catch (error) {
    if (details.checkVisibility()) {
      const isFinal = error instanceof ApiError && !error.isRetryable;
      const doubt = "It may have taken effect, so the status below may be out of date. ";
      const prefix = isFinal || activity === "Checking" ? "" : doubt;
      void showPaymentDialog(client, payment, prefix + describeError(error), isFinal);
    } else {
      const subject = `${formatPaymentAmount(payment)} to ${payment.payee}`;
      showErrorToast(`${activity} the payment of ${subject} got an error. ${describeError(error)}`);
    }
  }
}

/**
 * @param {ApiClient} client
 * @param {Payment | ListedPayment} payment
 * @param {string} errorText
 * @param {boolean} isErrorFinal Whether the node has rejected the action, so that the text stays true.
 */
async function showPaymentDialog(client, payment, errorText = "", isErrorFinal = false) {
  const { payer, sequence, atomic_count = 1, atomic_total_minor = payment.amount_minor } = payment;
  const isAtomic = atomic_count > 1 && payment.status === "queued";
  /**
   * @param {keyof typeof ACTIVITIES} action
   * @param {Record<string, string>} [query]
   */
  const changePayment = (action, query) => {
    const activity = ACTIVITIES[action];
    /** @type {Promise<{result: Payment}>} */
    const request = client.postJson(`${getPaymentPath(payment)}/${action}`, query);
    void awaitInDialog(client, payment, activity, request, ({ result }) =>
      showPaymentDialog(client, result),
    );
  };
  const buttons = [];
  if (isPaid(payment) && sequence !== null) {
    const path = `receipts/${encodeURIComponent(payer)}/${sequence}`;
    buttons.push(
      createDownloadButton(client, path, `receipt-${payer}-${sequence}`, RECEIPT_FORMAT, "primary"),
    );
  }
  if ((client.canPay || client.canApprove) && payment.status === "queued") {
    const label = isAtomic ? `Cancel all ${atomic_count} payments` : "Cancel payment";
    buttons.push(createButton(label, "", () => changePayment("cancel")));
  }
  const total = formatPaymentAmount({ ...payment, amount_minor: atomic_total_minor });
  const rows = createElement("div", "table-frame entries", "Loading…");
  const areRowsShown = isAtomic ? showAtomicRows(client, payment, rows) : null;
  /**
   * The node refuses the action unless it covers exactly the sum on the button.
   * @param {string} verb
   * @param {"approve" | "release"} action
   */
  const createPayingButton = (verb, action) => {
    const label = isAtomic ? `${verb} all ${atomic_count}: ${total}` : `${verb} ${total}`;
    const button = createButton(label, "primary", () =>
      changePayment(action, isAtomic ? { atomic_total_minor } : {}),
    );
    button.disabled = isAtomic;
    void areRowsShown?.then((isShown) => {
      button.disabled = !isShown;
    });
    return button;
  };
  if (
    client.canPay &&
    "direction" in payment &&
    payment.direction === "incoming" &&
    sequence !== null
  ) {
    buttons.unshift(createButton("Refund", "", () => startRefund(client, payment)));
  }
  if (
    client.canApprove &&
    payment.waiting_on === "approval" &&
    payment.created_by !== client.tokenName
  ) {
    buttons.push(createPayingButton("Approve", "approve"));
  }
  if (client.canPay && payment.waiting_on === "release") {
    buttons.push(createPayingButton("Release", "release"));
  }
  if (client.canPay && payment.waiting_on === "confirmation") {
    const reviewPayment = () =>
      awaitInDialog(client, payment, "Checking", findReplacement(client, payment), (earlier) =>
        showReview(client, payment, earlier, () => changePayment("confirm")),
      );
    buttons.push(createButton("Confirm payment", "primary", reviewPayment));
  }
  const details = createPaymentDetails(payment);
  const alert = Object.assign(createElement("p", "error", errorText), { role: "alert" });
  const heading = createElement("h2", "", `These ${atomic_count} payments go together: ${total}`);
  const content = [...(errorText ? [alert] : []), ...(isAtomic ? [heading, rows] : []), details];
  showDialog("Payment", content, buttons);
  const latest = await waitForChange(client, payment, details, () => details.checkVisibility());
  if (latest) {
    void showPaymentDialog(client, latest, isErrorFinal ? errorText : "", isErrorFinal);
  }
}
