/** @file The confirmed payments that have no definite answer yet. All tabs share them. */

/** @import { NewPayment, PaymentDraft, Status } from "./types.js" */
import { getElement } from "./dom.js";
import { createRandomId, isAutomaticId } from "./duplicates.js";

/**
 * @typedef {object} StoredPayment
 * @property {string} key Unique, so that two tabs with the same id do not overwrite each other.
 * @property {PaymentDraft} draft What the user entered.
 * @property {NewPayment} payment What is sent. Its id may have a suffix.
 */

export class UnansweredPayments {
  #keyPrefix;
  /** Earlier versions stored only the payment, and did not record its network. */
  #legacyKeyPrefix;

  /** @param {Status} status */
  constructor({ network_id, member }) {
    this.#keyPrefix = `kupari.confirmed/${network_id}/${member}/`;
    this.#legacyKeyPrefix = `kupari.unanswered/${member}/`;
    addEventListener("storage", () => this.#renderBanner());
    this.#renderBanner();
  }

  #renderBanner() {
    getElement("unanswered", HTMLElement).hidden = this.findPayment() === undefined;
  }

  /**
   * Throws if the browser cannot store the payment.
   * @param {PaymentDraft} draft
   * @param {NewPayment} payment
   * @returns {StoredPayment}
   */
  addPayment(draft, payment) {
    const key = this.#keyPrefix + createRandomId();
    localStorage.setItem(key, JSON.stringify({ draft, payment }));
    this.#renderBanner();
    return { key, draft, payment };
  }

  /** @returns {StoredPayment | undefined} */
  findPayment() {
    for (const [key, value] of Object.entries(localStorage)) {
      if (key.startsWith(this.#keyPrefix)) {
        return { key, ...JSON.parse(value) };
      }
      if (key.startsWith(this.#legacyKeyPrefix)) {
        const payment = JSON.parse(value);
        const typedId = isAutomaticId(payment) ? "" : payment.id;
        return { key, draft: { payment, typedId }, payment };
      }
    }
    return undefined;
  }

  /** @param {StoredPayment} stored */
  hasPayment({ key }) {
    return localStorage.getItem(key) !== null;
  }

  /** @param {StoredPayment} stored */
  removePayment({ key }) {
    localStorage.removeItem(key);
    this.#renderBanner();
  }
}
