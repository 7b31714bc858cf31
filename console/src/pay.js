/**
 * @file The payment form.
 *
 * A payment is stored in the browser when it is confirmed, and stays there until the user is shown
 * a definite answer. Meanwhile no tab sends another payment, also after a reload, and the only way
 * to send is to repeat the stored payment with its id.
 */

/** @import { ApiClient } from "./api.js" */
/** @import { Content } from "./dom.js" */
/** @import { CheckedPayment } from "./duplicates.js" */
/** @import { Balance, ListedPayment, Payment, PaymentCheck, PaymentDraft, Status } from "./types.js" */
/** @import { StoredPayment } from "./unanswered.js" */
import { formatPaymentAmount } from "./amount.js";
import { ApiError, describeError, isDailyLimitError } from "./api.js";
import {
  canBePaid,
  createPaymentDetails,
  createPaymentSummary,
  DISMISSAL_MEMO,
  isFailed,
  isUncertain,
} from "./details.js";
import { createButton, createElement, delayPointerEvents, getElement, setText } from "./dom.js";
import { checkPayment } from "./duplicates.js";
import { fillForm, REFUND_EVENT, readPayment, refreshPayeeNames } from "./pay-form.js";
import { waitForChange } from "./payment-updates.js";
import { showReview } from "./review.js";
import { UnansweredPayments } from "./unanswered.js";

const ID_TAKEN_TEXT = "Not sent, because another payment has been submitted with its id.";
const DISMISSED_TEXT = "Not paid, because its id was cancelled or dismissed.";
/** A payment with these fields is never paid, because `expires_at` is in the past. */
const DISMISSAL_FIELDS = {
  memo: DISMISSAL_MEMO,
  process_after: null,
  refund_of: undefined,
  hold: undefined,
  expires_at: "2000-01-01T00:00:00Z",
};

/**
 * @param {unknown} error
 * @param {string} code
 */
function hasErrorCode(error, code) {
  return error instanceof ApiError && error.code === code;
}

/**
 * Returns whether the node has rejected a request, which then had no effect.
 * @param {unknown} error
 * @returns {error is ApiError}
 */
function isRejection(error) {
  return error instanceof ApiError && error.status < 500 && !error.isRetryable;
}

/**
 * Returns whether the member has found the payment's id unused, and has refused its amount or payee.
 * @param {{code: string, field?: string | undefined}} error
 */
function isRefusalOfUnusedId({ code, field }) {
  return (
    ["limit_exceeded", "refund_exceeded"].includes(code) ||
    (code === "invalid_field" && field === "refund_of")
  );
}

/** @param {StoredPayment} stored */
function describePayment({ payment }) {
  return `${formatPaymentAmount(payment)} to ${payment.payee}`;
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

export class PaymentForm {
  #client;
  #unanswered;
  #page = getElement("pay-page", HTMLElement);
  #form = getElement("pay-form", HTMLFormElement);
  #outcome = getElement("pay-outcome", HTMLElement);
  #isChecking = false;
  /** @type {StoredPayment | undefined} Its answer arrived while another page was open. */
  #unseen;

  /**
   * @param {ApiClient} client
   * @param {Status} status
   */
  constructor(client, status) {
    this.#client = client;
    this.#unanswered = new UnansweredPayments(status);
    this.#form.addEventListener("submit", async (event) => {
      event.preventDefault();
      try {
        showError("");
        await refreshPayeeNames(client, getElement("pay-payee", HTMLInputElement).value);
        void this.#reviewPayment(readPayment(status.currency));
      } catch (error) {
        showError(error instanceof Error ? error.message : String(error));
      }
    });
    this.#form.addEventListener(REFUND_EVENT, () => {
      // The outcome of another payment must not pass for that of the refund.
      if (this.#unseen || this.#unanswered.findPayment()) {
        getElement("pay-refund-notice", HTMLElement).hidden = false;
      } else {
        this.#showForm("");
      }
    });
    // A refund that the user abandons must not turn the next payment into one.
    addEventListener("hashchange", ({ oldURL }) => {
      if (new URL(oldURL).hash === "#pay") {
        this.#discardRefund();
      }
    });
    document.querySelector("a[href='#pay']")?.addEventListener("click", () => {
      if (!this.#page.hidden) {
        this.#discardRefund();
      }
    });
    this.#form.reset();
    this.#startNextPayment();
  }

  #discardRefund() {
    if (getElement("pay-refund-of", HTMLInputElement).value) {
      this.#form.reset();
      showError("");
    }
    getElement("pay-refund-notice", HTMLElement).hidden = true;
  }

  /** Must be called whenever the user navigates to the page. */
  openPage() {
    // The previous page's scroll position would hide the amount of a refund.
    scrollTo(0, 0);
    if (this.#unseen) {
      this.#markAnswered(this.#unseen);
    } else if (!this.#form.hidden) {
      this.#showUnansweredPayment("");
    }
  }

  /**
   * Removes `stored` from the browser once the page with its answer is open.
   * @param {StoredPayment} stored
   */
  #markAnswered(stored) {
    this.#unseen = this.#page.hidden ? stored : undefined;
    if (!this.#unseen) {
      this.#unanswered.removePayment(stored);
    }
  }

  #startNextPayment(message = "") {
    if (!this.#showUnansweredPayment("")) {
      this.#showForm(message);
    }
  }

  /**
   * Shows an unanswered payment of any tab, and returns whether there is one.
   * @param {string} note Precedes the explanation.
   */
  #showUnansweredPayment(note) {
    const stored = this.#unanswered.findPayment();
    if (stored) {
      this.#showUnknownOutcome(stored, `${note}It was confirmed, but has got no answer.`);
    }
    return stored !== undefined;
  }

  /** Returns whether an unanswered payment, which is then shown, keeps the form from being sent. */
  #blockIfUnanswered() {
    return this.#showUnansweredPayment(
      "The payment that you just entered was not sent, because this one from another tab comes first. ",
    );
  }

  /** @param {string} errorText */
  #showForm(errorText) {
    this.#outcome.replaceChildren();
    this.#outcome.hidden = true;
    getElement("pay-refund-notice", HTMLElement).hidden = true;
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
   * Checks `draft` against the earlier payments and shows the review.
   * @param {PaymentDraft} draft
   */
  async #reviewPayment(draft) {
    if (this.#isChecking || this.#page.hidden || this.#blockIfUnanswered()) {
      return;
    }
    this.#isChecking = true;
    setText("pay-review", "Checking…");
    try {
      const check = await checkPayment(this.#client, draft.payment);
      if (this.#form.checkVisibility()) {
        showReview(this.#client, check.payment, check.earlier, () =>
          this.#confirmPayment(draft, check),
        );
      }
    } catch (error) {
      showError(`Not sent. ${describeError(error)}`);
    }
    this.#isChecking = false;
    setText("pay-review", "Review");
  }

  /**
   * Stores the payment, checks it again, and submits it if the result is still `reviewed`.
   * @param {PaymentDraft} draft
   * @param {CheckedPayment} reviewed
   */
  async #confirmPayment(draft, reviewed) {
    if (this.#blockIfUnanswered()) {
      return;
    }
    let stored;
    try {
      stored = this.#unanswered.addPayment(draft, reviewed.payment);
    } catch {
      showError("Not sent. The browser's storage is full or disabled.");
      return;
    }
    this.#form.reset();
    await this.#submitIfUnchanged(stored, reviewed);
  }

  /**
   * @param {StoredPayment} stored
   * @param {CheckedPayment} reviewed
   */
  async #submitIfUnchanged(stored, reviewed) {
    this.#showOutcome("Sending…", [createPaymentSummary(stored.payment)], []);
    try {
      const { payment, earlier, checkVersion } = await checkPayment(
        this.#client,
        stored.draft.payment,
      );
      if (payment.id === reviewed.payment.id && earlier?.id === reviewed.earlier?.id) {
        const onOutdated = () => this.#submitIfUnchanged(stored, reviewed);
        await this.#submitPayment(stored, { isRetry: false, checkVersion, onOutdated });
      } else {
        this.#repeatReview(stored, "Not sent. A similar payment was submitted during your review.");
      }
    } catch (error) {
      this.#showUnknownOutcome(stored, describeError(error));
    }
  }

  /**
   * A rejection, say for a revoked token, leaves the payment stored: it says nothing about another
   * attempt by this or another tab.
   * @param {StoredPayment} stored
   * @param {{isRetry: boolean, checkVersion: string, onOutdated: () => Promise<void>}} options
   */
  async #submitPayment(stored, { isRetry, checkVersion, onOutdated }) {
    const { payment } = stored;
    if (!this.#unanswered.hasPayment(stored)) {
      this.#showOutcome(
        "Answered or dismissed in another tab",
        [createPaymentSummary(payment)],
        [createButton("New payment", "", () => this.#startNextPayment())],
      );
      return;
    }
    this.#showOutcome("Sending…", [createPaymentSummary(payment)], []);
    try {
      /** @type {{result: Payment, isReplay: boolean}} */
      const { result, isReplay } = await this.#client.postJson(
        "payments",
        { wait: "3s", check_version: checkVersion },
        payment,
      );
      if (!isRetry && result.status === "cancelled") {
        this.#repeatReview(stored, DISMISSED_TEXT);
      } else {
        void this.#followPayment(stored, result, isReplay && !isRetry);
      }
    } catch (error) {
      if (hasErrorCode(error, "id_conflict")) {
        // Another tab's dismissal also takes the id.
        await this.#resolvePayment(stored, () => Promise.reject(error));
      } else if (hasErrorCode(error, "check_outdated")) {
        await onOutdated();
      } else if (!isRetry && error instanceof ApiError && isRefusalOfUnusedId(error)) {
        this.#restoreForm(stored, `Not paid. ${describeError(error)}`);
      } else {
        this.#showUnknownOutcome(stored, describeError(error));
      }
    }
  }

  /**
   * Asks the node what became of `stored` and shows that. Calls `onAbsent` if it has not arrived.
   * No button is shown meanwhile, so that a retry and a dismissal cannot overlap.
   * @param {StoredPayment} stored
   * @param {(earlier: ListedPayment | undefined, checkVersion: string) => Promise<void>} onAbsent
   * @param {(error: unknown) => void} onError Called if the check or `onAbsent` fails.
   */
  async #resolvePayment(
    stored,
    onAbsent,
    onError = (error) => this.#showUnknownOutcome(stored, describeError(error)),
  ) {
    this.#showOutcome("Checking…", [createPaymentSummary(stored.payment)], []);
    try {
      /** @type {{result: {data: [PaymentCheck], check_version: string}}} */
      const { result } = await this.#client.postJson("payment-checks", {}, [stored.payment]);
      const [{ existing, duplicate_of, error }] = result.data;
      if (existing?.memo === DISMISSAL_FIELDS.memo && !canBePaid(existing)) {
        this.#restoreForm(stored, DISMISSED_TEXT);
      } else if (existing && error) {
        this.#repeatReview(stored, ID_TAKEN_TEXT);
      } else if (existing) {
        void this.#followPayment(stored, existing, false);
      } else if (error && !isRefusalOfUnusedId(error) && error.code !== "payee_closed") {
        // A limit may admit an earlier request that is still on its way, so only a submission decides that.
        this.#restoreForm(stored, `Not paid. ${describeError(new ApiError(error))}`);
      } else {
        await onAbsent(duplicate_of, result.check_version);
      }
    } catch (error) {
      onError(error);
    }
  }

  /**
   * Sends `stored` again. If it never arrived, its invoice may have been paid another way since.
   * @param {StoredPayment} stored
   * @returns {Promise<void>}
   */
  #retryPayment(stored) {
    const onOutdated = () => this.#retryPayment(stored);
    return this.#resolvePayment(stored, async (earlier, checkVersion) => {
      const submitPayment = () =>
        this.#submitPayment(stored, { isRetry: true, checkVersion, onOutdated });
      if (!earlier) {
        await submitPayment();
        return;
      }
      this.#showUnknownOutcome(
        stored,
        "It has not arrived, but another payment of its invoice has.",
      );
      if (this.#outcome.checkVisibility()) {
        showReview(this.#client, stored.payment, earlier, submitPayment);
      }
    });
  }

  /**
   * Uses up the id of a payment that has not arrived, because its request may still be in flight.
   * It submits an expired payment, which the node rejects if the id is in use. A cancellation names
   * only the id, so it would cancel a payment that another clerk has submitted since the check.
   * @param {StoredPayment} stored
   */
  #dismissPayment(stored) {
    const removePayment = (
      message = "Dismissed in this browser only. Look it up before you enter it again.",
    ) => {
      this.#unanswered.removePayment(stored);
      this.#startNextPayment(message);
    };
    const submitDismissal = async () => {
      try {
        const dismissal = { ...stored.payment, ...DISMISSAL_FIELDS };
        /** @type {{result: Payment}} */
        const { result } = await this.#client.postJson("payments", { wait: "3s" }, dismissal);
        if (canBePaid(result)) {
          void this.#followPayment(stored, result, false);
        } else {
          removePayment(`${describePayment(stored)}: Not paid, dismissed.`);
        }
      } catch (error) {
        // Unlike the daily limit, these refuse a delayed request too.
        if (hasErrorCode(error, "limit_exceeded") && !isDailyLimitError(error)) {
          removePayment(`${describePayment(stored)}: Not paid. ${describeError(error)}`);
          return;
        }
        if (!hasErrorCode(error, "id_conflict")) {
          throw error;
        }
        await this.#resolvePayment(stored, () => Promise.reject(error));
      }
    };
    return this.#resolvePayment(stored, submitDismissal, (error) => {
      // After a rollback, `not_ready` lasts as long as the payee is offline.
      if (isRejection(error) || hasErrorCode(error, "not_ready")) {
        const cause = `It could not be stopped. It may have been paid, or be paid even after you dismiss it. ${describeError(error)}`;
        this.#showUnknownOutcome(
          stored,
          cause,
          createButton("Dismiss anyway", "", () => removePayment()),
        );
      } else {
        this.#showUnknownOutcome(stored, describeError(error));
      }
    });
  }

  /**
   * @param {StoredPayment} stored
   * @param {string} cause
   */
  #showUnknownOutcome(
    stored,
    cause,
    dismissButton = createButton("Dismiss", "", () => this.#dismissPayment(stored)),
  ) {
    const explanation = `${cause} Retrying uses the same id, so it cannot pay twice. Dismissing asks the server to stop it, unless it has arrived.`;
    this.#showOutcome(
      "This payment may have been made",
      [createPaymentSummary(stored.payment), createElement("p", "", explanation)],
      [createButton("Retry", "primary", () => this.#retryPayment(stored)), dismissButton],
    );
  }

  /**
   * Shows `payment`, and updates it until it is final or the user moves on.
   * @param {StoredPayment} stored
   * @param {Payment | ListedPayment} payment The node's record of `stored`.
   * @param {boolean} isRepeat Whether its id was known, from another clerk or a proxy's retry.
   */
  async #followPayment(stored, payment, isRepeat) {
    let title = isRepeat ? "Submitted more than once, but paid at most once" : "Payment submitted";
    const buttons = [createButton("New payment", "", () => this.#startNextPayment())];
    if (isUncertain(payment)) {
      title = "May have been paid";
    } else if (isFailed(payment)) {
      title = "Not paid";
      buttons.push(createButton("Edit", "", () => this.#restoreForm(stored, "")));
    }
    let { shortfall_minor } = payment;
    if (payment.refusal_reason === "insufficient_funds") {
      const heading = this.#outcome.firstChild;
      /** @type {Balance | null} */
      const balance = await this.#client.getJson("balance").catch(() => null);
      if (!heading?.isConnected) {
        return;
      }
      const shortfall =
        BigInt(payment.amount_minor) - BigInt(balance?.available_minor ?? payment.amount_minor);
      shortfall_minor = shortfall > 0n ? String(shortfall) : undefined;
      const queuePayment = () => {
        if (this.#restoreForm(stored, "")) {
          getElement("pay-policy", HTMLSelectElement).value = "queue";
          this.#form.requestSubmit();
        }
      };
      buttons.push(createButton("Queue until funded", "primary", queuePayment));
    }
    const { on_insufficient_funds } = stored.payment;
    const details = createPaymentDetails({ ...payment, shortfall_minor, on_insufficient_funds });
    this.#showOutcome(title, [details], buttons);
    this.#markAnswered(stored);
    const latest = await waitForChange(this.#client, payment, details, () => details.isConnected);
    if (latest) {
      void this.#followPayment(stored, latest, isRepeat);
    }
  }

  /**
   * Returns a payment that cannot be made as it was confirmed to the form, and reviews it again.
   * @param {StoredPayment} stored
   * @param {string} errorText
   */
  #repeatReview(stored, errorText) {
    if (this.#restoreForm(stored, errorText)) {
      void this.#reviewPayment(stored.draft);
    }
  }

  /**
   * Returns `stored` to the form, and whether it did so. If the form has another draft, the user chooses.
   * @param {StoredPayment} stored
   * @param {string} errorText
   */
  #restoreForm(stored, errorText) {
    const replaceDraft = () => {
      fillForm(stored.draft);
      this.#showForm(errorText);
    };
    const hasDraft = [...this.#form.querySelectorAll("input")].some((input) => input.value !== "");
    if (hasDraft) {
      this.#showOutcome(
        "Not paid",
        [createPaymentSummary(stored.payment), createElement("p", "error", errorText)],
        [
          createButton("Edit this instead", "", replaceDraft),
          createButton("Return to your draft", "primary", () => this.#startNextPayment()),
        ],
      );
    } else {
      replaceDraft();
    }
    this.#markAnswered(stored);
    return !hasDraft;
  }
}
