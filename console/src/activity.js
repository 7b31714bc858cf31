/** @file What the console keeps of the event feed. Its size does not depend on the event rate. */

/** @import { FeedEvent, ListedPayment, Notice, PaymentEvent } from "./types.js" */

export const RECENT_PAYMENT_COUNT = 14;
const NOTICE_COUNT = 5;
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

export class Activity {
  #member;
  /** @type {ListedPayment[]} Newest first. Replaced, never modified. */
  recentPayments = [];
  /** Whether `recentPayments` lacks payments or changes that no event describes. */
  isOutdated = true;
  /** @type {Notice[]} The newest events that are not payments. Replaced, never modified. */
  notices = [];
  /** @type {Map<number, Bucket>} By Unix time in seconds. */
  buckets = new Map();

  /** @param {string} member */
  constructor(member) {
    this.#member = member;
  }

  /** @param {FeedEvent[]} events Oldest first. */
  addEvents(events) {
    const paymentEvents = events.filter(isPaymentEvent);
    for (const event of paymentEvents) {
      this.#countEvent(event);
    }
    const notices = events.flatMap((event) => (isPaymentEvent(event) ? [] : [event]));
    if (notices.length > 0) {
      this.notices = [...notices.reverse(), ...this.notices].slice(0, NOTICE_COUNT);
      // A settlement, late details and a rollback each change payments that are already listed.
      this.isOutdated = true;
    }
    const newest = paymentEvents.slice(-RECENT_PAYMENT_COUNT).reverse();
    this.addPayments(newest.map((event) => convertEvent(event, this.#member)));
    const lastSecond = Math.max(...this.buckets.keys());
    for (const second of this.buckets.keys()) {
      if (second < lastSecond - WINDOW_SECONDS) {
        this.buckets.delete(second);
      }
    }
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
    const keys = new Set(payments.map(createKey));
    const earlier = this.recentPayments.filter((payment) => !keys.has(createKey(payment)));
    this.recentPayments = [...payments, ...earlier].slice(0, RECENT_PAYMENT_COUNT);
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
