/**
 * @file The payment form.
 *
 * A confirmed payment is stored in the browser before it is sent, and stays there until the node
 * gives a definite answer. Meanwhile the form is unavailable, also after a reload, and the only way
 * to send is to repeat the stored payment with its id.
 */

/** @import { ApiClient } from "./api.js" */
/** @import { Content } from "./dom.js" */
/** @import { CheckedPayment } from "./duplicates.js" */
/** @import { Balance, NewPayment, Payment, PaymentCheck, Status } from "./types.js" */
import { ApiError, describeError } from "./api.js";
import { createPaymentDetails, createPaymentSummary, isFailed } from "./details.js";
import { createButton, createElement, delayPointerEvents, getElement, setText } from "./dom.js";
import { checkPayment } from "./duplicates.js";
import { fillForm, readPayment } from "./pay-form.js";
import { waitForChange } from "./payments.js";
import { showReview } from "./review.js";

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

export class PaymentForm {
  #client;
  #keyPrefix;
  #form = getElement("pay-form", HTMLFormElement);
  #outcome = getElement("pay-outcome", HTMLElement);

  /**
   * @param {ApiClient} client
   * @param {Status} status
   */
  constructor(client, { member, currency }) {
    this.#client = client;
    this.#keyPrefix = `kupari.unanswered/${member}/`;
    let isChecking = false;
    this.#form.addEventListener("submit", async (event) => {
      event.preventDefault();
      if (isChecking) {
        return;
      }
      isChecking = true;
      setText("pay-review", "Checking…");
      try {
        showError("");
        await this.#reviewPayment(readPayment(currency));
      } catch (error) {
        showError(error instanceof Error ? error.message : String(error));
      }
      isChecking = false;
      setText("pay-review", "Review");
    });
    this.#startNextPayment();
  }

  #startNextPayment() {
    this.#form.reset();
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
    getElement("pay-payee", HTMLElement).focus();
    showError(errorText);
  }

  /**
   * @param {string} title
   * @param {Content[]} content
   * @param {HTMLButtonElement[]} buttons
   */
  #showOutcome(title, content, buttons) {
    const actions = createElement("div", "actions", ...buttons);
    delayPointerEvents(actions);
    this.#outcome.replaceChildren(createElement("h2", "", title), ...content, actions);
    this.#form.hidden = true;
    this.#outcome.hidden = false;
    this.#outcome.focus();
  }

  /**
   * Checks `payment` against the earlier ones and shows the review. Once that is confirmed, checks
   * again, and submits only if the result is still the one that the user has seen.
   * @param {NewPayment} payment
   * @param {CheckedPayment} [confirmed]
   */
  async #reviewPayment(payment, confirmed) {
    const check = await checkPayment(this.#client, payment).catch(
      (error) => void this.#showForm(`Not paid. ${describeError(error)}`),
    );
    if (!check) {
      return;
    }
    const checkedPayment = check.payment;
    if (
      checkedPayment.id === confirmed?.payment.id &&
      check.earlier?.id === confirmed.earlier?.id
    ) {
      localStorage.setItem(this.#keyPrefix + checkedPayment.id, JSON.stringify(checkedPayment));
      await this.#submitPayment(checkedPayment, { isRetry: false });
      return;
    }
    if (confirmed) {
      this.#showForm("Not paid. Another payment of this invoice was submitted during your review.");
    }
    if (this.#form.checkVisibility()) {
      showReview(checkedPayment, check.earlier, () => {
        this.#showOutcome("Sending…", [createPaymentSummary(checkedPayment)], []);
        void this.#reviewPayment(payment, check);
      });
    }
  }

  /**
   * @param {NewPayment} payment
   * @param {{isRetry: boolean}} options
   */
  async #submitPayment(payment, { isRetry }) {
    this.#showOutcome("Sending…", [createPaymentSummary(payment)], []);
    try {
      const { result, isReplay } = await this.#client.postJson("payments", { wait: "3s" }, payment);
      localStorage.removeItem(this.#keyPrefix + payment.id);
      void this.#followPayment(result, isReplay && !isRetry);
    } catch (error) {
      // The refusal of a retry, say for a revoked token, says nothing about the first attempt.
      if (!isRetry && error instanceof ApiError && error.status < 500 && !error.isRetryable) {
        localStorage.removeItem(this.#keyPrefix + payment.id);
        this.#showForm(`Not paid. ${describeError(error)}`);
        if (error.code === "id_conflict") {
          this.#form.requestSubmit();
        }
      } else {
        this.#showUnknownOutcome(payment, describeError(error));
      }
    }
  }

  /**
   * Sends `payment` again. If it never arrived, its invoice may have been paid another way since.
   * @param {NewPayment} payment
   */
  async #retryPayment(payment) {
    const submitPayment = () => this.#submitPayment(payment, { isRetry: true });
    try {
      /** @type {{result: {data: PaymentCheck[]}}} */
      const { result } = await this.#client.postJson("payment-checks", {}, [payment]);
      const earlier = result.data[0]?.duplicate_of;
      if (!earlier) {
        await submitPayment();
      } else if (this.#outcome.checkVisibility()) {
        showReview(payment, earlier, submitPayment);
      }
    } catch (error) {
      this.#showUnknownOutcome(payment, describeError(error));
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
      [createPaymentSummary(payment), createElement("p", "", explanation)],
      [
        createButton("Retry", "primary", () => this.#retryPayment(payment)),
        createButton("Dismiss", "", dismissPayment),
      ],
    );
  }

  /**
   * Shows `payment`, and updates it until it is final or the user moves on.
   * @param {Payment} payment
   * @param {boolean} isRepeat Whether someone else had submitted it.
   */
  async #followPayment(payment, isRepeat) {
    let title = isRepeat ? "Already submitted, so nothing more was paid" : "Payment submitted";
    const buttons = [createButton("New payment", "", () => this.#startNextPayment())];
    if (isFailed(payment)) {
      title = "Not paid";
      buttons.push(createButton("Edit", "", () => this.#restoreForm(payment)));
    }
    let { shortfall_minor } = payment;
    if (payment.refusal_reason === "insufficient_funds") {
      /** @type {Balance | null} */
      const balance = await this.#client.getJson("balance").catch(() => null);
      const shortfall =
        BigInt(payment.amount_minor) - BigInt(balance?.available_minor ?? payment.amount_minor);
      shortfall_minor = shortfall > 0n ? String(shortfall) : undefined;
      const queuePayment = () => {
        this.#restoreForm(payment);
        getElement("pay-policy", HTMLSelectElement).value = "queue";
        this.#form.requestSubmit();
      };
      buttons.push(createButton("Queue until funded", "primary", queuePayment));
    }
    const details = createPaymentDetails({ ...payment, shortfall_minor });
    this.#showOutcome(title, [details], buttons);
    const latest = await waitForChange(this.#client, payment, () => details.isConnected);
    if (latest) {
      void this.#followPayment(latest, isRepeat);
    }
  }

  /** @param {Payment} payment */
  #restoreForm(payment) {
    // The form still has the user's own input, unless the page was reloaded.
    if (!this.#form.checkValidity()) {
      fillForm(payment);
    }
    this.#showForm("");
  }
}
