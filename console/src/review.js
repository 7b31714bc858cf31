/** @file The dialog through which every payment of the console passes. */

/** @import { ApiClient } from "./api.js" */
/** @import { ListedPayment, NewPayment, Payment } from "./types.js" */
import { formatPaymentAmount } from "./amount.js";
import {
  createPaymentDetails,
  createPaymentSummary,
  isFailed,
  isPaid,
  isUncertain,
} from "./details.js";
import { closeDialog, createButton, createElement, setText, showDialog } from "./dom.js";
import { waitForChange } from "./payment-updates.js";

const HOLD_NOTE =
  "A hold can be cancelled until it is released. Without a release, it expires 24 hours after it is due.";

/** @param {Payment | ListedPayment} earlier */
function describeEarlierPayment(earlier) {
  if (isFailed(earlier)) {
    return isUncertain(earlier) ? "May have been paid" : "Submitted before, but not paid";
  }
  return isPaid(earlier) ? "Already paid" : "Already submitted";
}

/**
 * Updates `details` and the dialog's title until `earlier` is final or the dialog closes.
 * @param {ApiClient} client
 * @param {Payment | ListedPayment} earlier
 * @param {HTMLElement} details
 */
async function followEarlierPayment(client, earlier, details) {
  const latest = await waitForChange(client, earlier, details, () => details.checkVisibility());
  if (latest) {
    details.replaceChildren(...createPaymentDetails(latest).children);
    setText("dialog-title", describeEarlierPayment(latest));
    await followEarlierPayment(client, latest, details);
  }
}

/**
 * Shows `payment`, and calls `onConfirm` at most once.
 * @param {ApiClient} client
 * @param {NewPayment | Payment | ListedPayment} payment
 * @param {ListedPayment | undefined} earlier A payment of the same invoice, which the user must override.
 * @param {() => unknown} onConfirm
 */
export function showReview(client, payment, earlier, onConfirm) {
  const [verb, suffix] = [
    payment.hold ? "Reserve" : "Pay",
    payment.refund_of ? " as a refund" : "",
  ];
  const label = `${verb} ${formatPaymentAmount(payment)}${earlier ? " again" : ""}${suffix}`;
  const button = createButton(label, "primary", (event) => {
    // The second click of a double click was aimed at whatever was there before.
    if (event.detail <= 1) {
      closeDialog();
      onConfirm();
    }
  });
  const note = createElement(
    "p",
    "note",
    payment.hold ? HOLD_NOTE : "A payment is final and cannot be reversed.",
  );
  if (!earlier) {
    showDialog("Review the payment", [createPaymentSummary(payment), note], [button]);
    return;
  }
  const checkbox = Object.assign(createElement("input", ""), { type: "checkbox" });
  checkbox.addEventListener("change", () => {
    button.disabled = !checkbox.checked;
  });
  button.disabled = true;
  const details = createPaymentDetails(earlier);
  const content = [
    createElement("div", "notice stack", createElement("h2", "", "The earlier payment"), details),
    createElement("h2", "", "This payment"),
    createPaymentSummary(payment),
    createElement("label", "checkbox", checkbox, "This is not a duplicate. Pay it anyway."),
    note,
  ];
  showDialog(describeEarlierPayment(earlier), content, [button]);
  void followEarlierPayment(client, earlier, details);
}
