/** @file Keeps an unfinished payment current while it is shown. */

/** @import { ApiClient } from "./api.js" */
/** @import { ListedPayment, Payment } from "./types.js" */
import { ApiError } from "./api.js";
import { createPaymentDetails, isFailed, isPaid } from "./details.js";
import { createElement } from "./dom.js";
import { sleep } from "./time.js";

const POLL_DELAY_MS = 1000;
const LOST_TEXT = "Your servers no longer have this payment. Enter it again if it is still due.";
const MUTABLE_FIELDS = /** @type {const} */ (["status", "waiting_on", "released_by", "suspended"]);

/** @param {{id: string | null}} payment An outgoing one. */
export function getPaymentPath({ id }) {
  return `payments/${encodeURIComponent(String(id))}`;
}

/**
 * Returns the next state of an unfinished payment, or null if there is none while `isShown`.
 * Meanwhile, the status in `details` shows any error of the latest lookup.
 * @param {ApiClient} client
 * @param {Payment | ListedPayment} payment
 * @param {HTMLElement} details From `createPaymentDetails`.
 * @param {() => boolean} isShown
 */
export async function waitForChange(client, payment, details, isShown) {
  const findStatus = () => details.querySelector(".payment-status");
  let shown = payment;
  const warning = createElement("span", "error", " It cannot be updated, and may be out of date.");
  let isLost = false;
  while (!isPaid(payment) && !isFailed(payment) && isShown()) {
    await sleep(POLL_DELAY_MS);
    try {
      /** @type {Payment} */
      const latest = await client.getJson(getPaymentPath(payment));
      warning.remove();
      if (isLost || MUTABLE_FIELDS.some((field) => latest[field] !== payment[field])) {
        return isShown() ? latest : null;
      }
      // Replacing only the fields keeps the focus and the buttons while funds arrive.
      if (
        latest.shortfall_minor !== shown.shortfall_minor ||
        latest.expires_at !== shown.expires_at
      ) {
        shown = latest;
        details.replaceChildren(...createPaymentDetails(latest).children);
      }
    } catch (error) {
      if (!(error instanceof ApiError && error.code === "not_found")) {
        if (!warning.isConnected) {
          findStatus()?.append(warning);
        }
      } else if (!isLost || warning.isConnected) {
        isLost = true;
        findStatus()?.replaceChildren(createElement("span", "badge bad", "lost"), ` ${LOST_TEXT}`);
      }
    }
  }
  return null;
}
