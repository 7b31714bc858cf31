/**
 * @file The choice of a payment's id, and the search for an earlier payment of its invoice.
 *
 * The node's check cannot see a payment that another clerk submits at the same moment. So the id is
 * derived from the invoice: both clerks then submit the same id, which the node pays only once.
 * With a typed id, the node rejects the later submission for its `check_version`.
 */

/** @import { ApiClient } from "./api.js" */
/** @import { ListedPayment, NewPayment, PaymentCheck } from "./types.js" */
import { ApiError } from "./api.js";
import { canBePaid } from "./details.js";

/** @typedef {{payment: NewPayment, earlier: ListedPayment | undefined, checkVersion: string}} CheckedPayment */

export const MAX_IDENTIFIER_CHARS = 35;
const RANDOM_ID_PREFIX = "console-";
/** The number of ids that the first request checks. It doubles with each request. */
const MIN_CANDIDATE_COUNT = 16;
const MAX_CANDIDATE_COUNT = 512;
const FNV_OFFSET_BASIS = 0xcbf29ce484222325n;
const FNV_PRIME = 0x100000001b3n;

export function createRandomId() {
  const words = crypto.getRandomValues(new BigUint64Array(2));
  return RANDOM_ID_PREFIX + Array.from(words, (word) => word.toString(36)).join("");
}

/**
 * Returns the same id for every spelling of one invoice in either field, if anything identifies it.
 *
 * `2027-001` is both `2027001` and `2027-1`, so the id can depend on no zero. Invoices such as `101`
 * and `11` therefore share it, and it is a hash so that nobody reads it as an invoice number.
 * @param {NewPayment | ListedPayment} payment
 */
export function derivePaymentId({ payee, invoice, reference }) {
  const text = (invoice || reference || "").normalize("NFKD").toLowerCase().toUpperCase();
  const label = text.replace(/[^\p{L}\p{N}]/gu, "");
  if (!label) {
    return undefined;
  }
  const hash = new TextEncoder()
    .encode(label.replaceAll("0", ""))
    .reduce(
      (hash, byte) => BigInt.asUintN(64, (hash ^ BigInt(byte)) * FNV_PRIME),
      FNV_OFFSET_BASIS,
    );
  return `${payee}-${hash.toString(36)}`;
}

/**
 * Returns the invoices of a pain.001 transaction that did not fit into its memo. In the metadata,
 * `{"A-08":[1,3]}` stands for `A-08`, `A-09` and `A-12`. Any client can set that entry, so it may be malformed.
 * @param {Record<string, string> | undefined} metadata
 */
export function decodeListedInvoices(metadata) {
  try {
    /** @type {Record<string, number[]>} */
    const series = JSON.parse(metadata?.listed_invoices ?? "{}");
    return Object.entries(series).flatMap(([first, increments]) => {
      const digits = first.replace(/\D/g, "");
      let number = BigInt(digits);
      return [0, ...increments].map((increment) => {
        number += BigInt(increment);
        const nextDigits = [...String(number).padStart(digits.length, "0")];
        return first.replace(/\d/g, () => nextDigits.shift() ?? "");
      });
    });
  } catch {
    return [];
  }
}

/**
 * Returns whether this or an earlier version of the console chose the id.
 * @param {NewPayment} payment
 */
export function isAutomaticId(payment) {
  const { id, payee } = payment;
  return (
    id === derivePaymentId(payment) || id.startsWith(RANDOM_ID_PREFIX) || id.startsWith(`${payee}/`)
  );
}

/**
 * Returns `payment` with the id `ID`, `ID/2`, `ID/3` and so on.
 * @param {NewPayment} payment
 * @param {number} attemptNumber From 1.
 */
function createCandidate(payment, attemptNumber) {
  const { id, invoice } = payment;
  if (attemptNumber === 1) {
    return payment;
  }
  // A typed id may be the only record of the invoice number, which the suffix would hide from checks.
  const typedInvoice = isAutomaticId(payment) || id.length > MAX_IDENTIFIER_CHARS ? "" : id;
  return { ...payment, id: `${id}/${attemptNumber}`, invoice: invoice || typedInvoice };
}

/**
 * @param {ApiClient} client
 * @param {NewPayment} payment
 */
async function findDuplicate(client, payment) {
  /** @type {{result: {data: [PaymentCheck]}}} */
  const { result } = await client.postJson("payment-checks", {}, [payment]);
  return result.data[0].duplicate_of;
}

/**
 * Returns the first candidate whose id is unused, and the latest payment that may have paid the same
 * invoice. A failed attempt, another payee's equal number, or another invoice with the same derived
 * id only uses up an id.
 * @param {ApiClient} client
 * @param {NewPayment} payment
 * @returns {Promise<CheckedPayment>}
 */
export async function checkPayment(client, payment) {
  /** @type {ListedPayment | undefined} */
  let earlier;
  /** @type {string | undefined} That of the first request, which precedes all the results. */
  let checkVersion;
  for (let start = 1; ;) {
    const length = Math.min(start - 1 + MIN_CANDIDATE_COUNT, MAX_CANDIDATE_COUNT);
    const candidates = Array.from({ length }, (_, index) =>
      createCandidate(payment, start + index),
    );
    /** @type {{result: {data: PaymentCheck[], check_version: string}}} */
    const { result } = await client.postJson("payment-checks", {}, candidates);
    checkVersion ??= result.check_version;
    for (const [index, { existing, duplicate_of, error }] of result.data.entries()) {
      if (!existing) {
        if (error && error.code !== "limit_exceeded") {
          throw new ApiError(error);
        }
        const candidate = createCandidate(payment, start + index);
        // The node treats a request as one file, in which a used candidate may be another leg.
        const duplicate = index === 0 ? duplicate_of : await findDuplicate(client, candidate);
        return { payment: candidate, earlier: duplicate ?? earlier, checkVersion };
      }
      // If both ids are derived, `duplicate_of` tells whether the invoices are the same.
      const isDerived = [payment, existing].every((it) => derivePaymentId(it) === payment.id);
      if (existing.payee === payment.payee && canBePaid(existing) && !isDerived) {
        earlier = existing;
      }
    }
    start += length;
  }
}
