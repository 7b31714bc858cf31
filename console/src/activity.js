/** @file What the console keeps of the event feed. Its size does not depend on the event rate. */

/** @import { FeedEvent, ListedPayment, Notice, PaymentEvent } from "./types.js" */
import { isKnownNotice } from "./notices.js";

export const RECENT_PAYMENT_COUNT = 14;
const NOTICE_COUNT = 5;
/** Only the newest notice of this type is listed, because each settlement has one. */
const STATEMENT_TYPE = "statement.created";
const ROLLBACK_TYPE = "member.rolled_back";
export const WINDOW_SECONDS = 60;
/** The samples that are kept of each second. Beyond this, they are a uniform random sample. */
const MAX_SAMPLE_COUNT = 500;

/** @typedef {{incomingCount: number, outgoingCount: number, samplesMs: number[]}} Bucket */

/**
 * Returns the percentiles of a non-empty list by the nearest-rank method.
 * @param {number[]} samplesMs
 */
export function computePercentiles(samplesMs) {
  const sorted = Float64Array.from(samplesMs).sort();
  /** @param {number} fraction */
  const getRank = (fraction) => sorted[Math.ceil(fraction * sorted.length) - 1] ?? 0;
  return { p50: getRank(0.5), p99: getRank(0.99) };
}

/**
 * @param {FeedEvent} event
 * @returns {event is PaymentEvent}
 */
function isPaymentEvent(event) {
  return /^payment\.(received|missing_range|saved|refused|cancelled|expired)$/.test(event.type);
}

/**
 * @param {PaymentEvent} event
 * @param {string} member
 * @returns {ListedPayment}
 */
function convertEvent({ type, data, timestamp }, member) {
  switch (type) {
    case "payment.received":
      return { ...data, timestamp, direction: "incoming", payee: member, status: "saved" };
    case "payment.missing_range": {
      const reference = `Sum of payments without details (${data.first_sequence} to ${data.last_sequence})`;
      return {
        ...data,
        timestamp,
        reference,
        direction: "incoming",
        status: "saved",
        id: null,
        sequence: null,
      };
    }
    default:
      return { ...data, timestamp, direction: "outgoing" };
  }
}

/** @param {ListedPayment} payment */
function isSum({ first_sequence }) {
  return first_sequence !== undefined;
}

/**
 * Returns what remains of `listed` once the payment `detailed` has a row of its own.
 * @param {ListedPayment} listed
 * @param {Notice["data"]} detailed
 */
function subtractDetails(listed, { payer, sequence, amount_minor }) {
  const { first_sequence = Infinity, last_sequence = 0 } = listed;
  if (payer !== listed.payer || sequence < first_sequence || sequence > last_sequence) {
    return [listed];
  }
  const remainder = BigInt(listed.amount_minor) - BigInt(amount_minor);
  return remainder > 0n ? [{ ...listed, amount_minor: String(remainder) }] : [];
}

export class Activity {
  #member;
  /** @type {ListedPayment[]} Newest first. Replaced, never modified. */
  recentPayments = [];
  /** Whether `recentPayments` lacks payments or changes that no event describes. */
  isOutdated = true;
  /** Whether events have added payments since the last search. An event never says `settled`. */
  hasNewPayments = false;
  /** @type {Notice[]} The newest events that are not payments. Replaced, never modified. */
  notices = [];
  /** @type {Map<number, Bucket>} By Unix time in seconds. */
  buckets = new Map();
  /** @type {Map<string, bigint>} The highest `total_minor`, by direction and counterparty. */
  #totals = new Map();

  /** @param {string} member */
  constructor(member) {
    this.#member = member;
  }

  /** @param {FeedEvent[]} events Oldest first. */
  addEvents(events) {
    const paymentEvents = events.filter(isPaymentEvent);
    for (const event of paymentEvents) {
      if (this.#updateTotal(event)) {
        this.#countEvent(event);
      }
    }
    const newest = paymentEvents.slice(-RECENT_PAYMENT_COUNT).reverse();
    this.addPayments(newest.map((event) => convertEvent(event, this.#member)));
    for (const event of events) {
      if (!isPaymentEvent(event) && isKnownNotice(event)) {
        this.#addNotice(event);
      }
    }
    const lastSecond = Math.max(...this.buckets.keys());
    for (const second of this.buckets.keys()) {
      if (second < lastSecond - WINDOW_SECONDS) {
        this.buckets.delete(second);
      }
    }
  }

  /**
   * Adds the `notices` that are not listed yet. The newest rollback stays listed, and replaces the
   * others, because a refused cursor and an event may both report it.
   * @param {Notice[]} notices Oldest first.
   */
  mergeNotices(notices) {
    const added = notices.filter(
      (notice) => isKnownNotice(notice) && !this.notices.some(({ id }) => id && id === notice.id),
    );
    if (added.length > 0) {
      const sorted = [...added.reverse(), ...this.notices].sort(
        (left, right) => Date.parse(right.timestamp) - Date.parse(left.timestamp),
      );
      const statement = sorted.find(({ type }) => type === STATEMENT_TYPE);
      const merged = sorted.filter((it) => it.type !== STATEMENT_TYPE || it === statement);
      const rollback = merged.find(({ type }) => type === ROLLBACK_TYPE);
      this.notices = merged.filter((notice, index) =>
        notice.type === ROLLBACK_TYPE ? notice === rollback : index < NOTICE_COUNT,
      );
    }
  }

  /** @param {Notice} notice */
  #addNotice(notice) {
    this.mergeNotices([notice]);
    // A settlement, late details and a rollback each change payments that are already listed.
    this.isOutdated = true;
    if (notice.type === ROLLBACK_TYPE) {
      this.recentPayments = this.recentPayments.filter((payment) => !isSum(payment));
    } else if (notice.type === "payment.details_received") {
      this.recentPayments = this.recentPayments.flatMap((sum) => subtractDetails(sum, notice.data));
    }
  }

  /**
   * Reports a rollback whose event is not read, because the feed is followed from its new end.
   * @param {number} timeMs
   */
  addRollback(timeMs) {
    const timestamp = new Date(timeMs).toISOString();
    this.#addNotice(/** @type {Notice} */ ({ type: ROLLBACK_TYPE, timestamp }));
  }

  /** @param {ListedPayment[]} payments Search results, which never include the listed sums. */
  replacePayments(payments) {
    this.recentPayments = [...payments, ...this.recentPayments.filter(isSum)]
      .sort((left, right) => Date.parse(right.timestamp) - Date.parse(left.timestamp))
      .slice(0, RECENT_PAYMENT_COUNT);
    this.isOutdated = false;
    this.hasNewPayments = false;
  }

  /** @param {ListedPayment[]} payments Newest first. They replace earlier versions of themselves. */
  addPayments(payments) {
    if (payments.length === 0) {
      return;
    }
    /** @param {ListedPayment} payment */
    const createKey = (payment) =>
      JSON.stringify([
        payment.payer,
        payment.direction === "outgoing" ? payment.id : (payment.sequence ?? payment.reference),
      ]);
    this.hasNewPayments = true;
    const keys = new Set(payments.map(createKey));
    const earlier = this.recentPayments.filter((payment) => !keys.has(createKey(payment)));
    this.recentPayments = [...payments, ...earlier].slice(0, RECENT_PAYMENT_COUNT);
  }

  /**
   * Returns whether `event` reports new money. After a rollback, the feed repeats earlier payments.
   * @param {PaymentEvent} event
   */
  #updateTotal(event) {
    const key =
      event.type === "payment.saved" ? `to ${event.data.payee}` : `from ${event.data.payer}`;
    const total = BigInt(event.data.total_minor ?? 0);
    const isNew = total > (this.#totals.get(key) ?? 0n);
    if (isNew) {
      this.#totals.set(key, total);
    }
    return isNew;
  }

  /** @param {PaymentEvent} event */
  #countEvent(event) {
    const timeMs = Date.parse(event.timestamp);
    const second = Math.floor(timeMs / 1000);
    const bucket = this.buckets.get(second) ?? {
      incomingCount: 0,
      outgoingCount: 0,
      samplesMs: [],
    };
    this.buckets.set(second, bucket);
    if (event.type === "payment.received") {
      bucket.incomingCount += 1;
    } else if (event.type === "payment.saved") {
      const count = bucket.outgoingCount++;
      const index = count < MAX_SAMPLE_COUNT ? count : Math.floor(Math.random() * (count + 1));
      if (index < MAX_SAMPLE_COUNT) {
        bucket.samplesMs[index] = Math.max(0, timeMs - Date.parse(event.data.accepted_at));
      }
    }
  }
}
