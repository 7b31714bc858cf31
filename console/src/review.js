/** @file The dialog through which every payment of the console passes. */

/** @import { ListedPayment, NewPayment, Payment } from "./types.js" */
import { formatPaymentAmount } from "./amount.js";
import { createPaymentDetails, createPaymentSummary, isPaid, isUncertain } from "./details.js";
import { closeDialog, createButton, createElement, showDialog } from "./dom.js";

/**
 * Shows `payment`, and calls `onConfirm` at most once.
 * @param {NewPayment | Payment | ListedPayment} payment
 * @param {ListedPayment | undefined} earlier A payment of the same invoice, which the user must override.
 * @param {() => unknown} onConfirm
 */
export function showReview(payment, earlier, onConfirm) {
  const label = `Pay ${formatPaymentAmount(payment)}${earlier ? " again" : ""}`;
  const button = createButton(label, "primary", (event) => {
    // The second click of a double click was aimed at whatever was there before.
    if (event.detail <= 1) {
      closeDialog();
      onConfirm();
    }
  });
  const note = createElement("p", "note", "A payment is final and cannot be reversed.");
  if (!earlier) {
    showDialog("Review the payment", [createPaymentSummary(payment), note], [button]);
    return;
  }
  const checkbox = Object.assign(createElement("input", ""), { type: "checkbox" });
  checkbox.addEventListener("change", () => {
    button.disabled = !checkbox.checked;
  });
  button.disabled = true;
  const content = [
    createElement(
      "div",
      "notice stack",
      createElement("h2", "", "The earlier payment"),
      createPaymentDetails(earlier),
    ),
    createElement("h2", "", "This payment"),
    createPaymentSummary(payment),
    createElement("label", "checkbox", checkbox, "This is not a duplicate. Pay it anyway."),
    note,
  ];
  const title = isPaid(earlier) ? "Already paid" : "Already submitted";
  showDialog(isUncertain(earlier) ? "May have been paid" : title, content, [button]);
}
