/**
 * @file The choice of a payment's id, and the search for an earlier payment of its invoice.
 *
 * The node's check cannot see a payment that another clerk submits at the same moment. So the id is
 * derived from the invoice: both clerks then submit the same id, which the node pays only once.
 */

/** @import { ApiClient } from "./api.js" */
/** @import { ListedPayment, NewPayment, PaymentCheck } from "./types.js" */
import { ApiError } from "./api.js";
import { isFailed } from "./details.js";

/** @typedef {{payment: NewPayment, earlier: ListedPayment | undefined}} CheckedPayment */

export const MAX_IDENTIFIER_CHARS = 35;
const RANDOM_ID_PREFIX = "console-";
/** Keeps a derived id within the node's limit of 200 bytes. */
const MAX_LABEL_CHARS = 30;
/** The number of ids that one request checks. */
const CANDIDATE_COUNT = 16;

/**
 * Returns the same id for every spelling of one invoice, or a random one if nothing identifies it.
 * @param {NewPayment} payment
 */
export function derivePaymentId({ payee, invoice, reference, amount_minor }) {
  const characters = (invoice || reference)
    .normalize("NFKC")
    .toUpperCase()
    .match(/[\p{L}\p{N}]/gu);
  if (!characters) {
    const words = crypto.getRandomValues(new BigUint64Array(2));
    return RANDOM_ID_PREFIX + Array.from(words, (word) => word.toString(36)).join("");
  }
  const label = characters.slice(-MAX_LABEL_CHARS).join("").replace(/^0+/, "");
  return invoice ? `${payee}/${label}` : `${payee}/${label}:${amount_minor}`;
}

/**
 * Returns `payment` with the id `ID`, `ID/2`, `ID/3` and so on.
 * @param {NewPayment} payment
 * @param {number} attemptNumber From 1.
 */
function createCandidate(payment, attemptNumber) {
  const { id, payee, invoice } = payment;
  if (attemptNumber === 1) {
    return payment;
  }
  // A typed id may be the only record of the invoice number, which the suffix would hide from checks.
  const isDerived = id.startsWith(RANDOM_ID_PREFIX) || id.startsWith(`${payee}/`);
  const typedInvoice = isDerived || id.length > MAX_IDENTIFIER_CHARS ? "" : id;
  return { ...payment, id: `${id}/${attemptNumber}`, invoice: invoice || typedInvoice };
}

/**
 * Returns the first candidate whose id is unused, and the latest payment that may have paid the same
 * invoice. A failed attempt, or another payee's equal number, only uses up an id.
 * @param {ApiClient} client
 * @param {NewPayment} payment
 * @returns {Promise<CheckedPayment>}
 */
export async function checkPayment(client, payment) {
  /** @type {ListedPayment | undefined} */
  let earlier;
  for (let start = 1; ; start += CANDIDATE_COUNT) {
    const candidates = Array.from({ length: CANDIDATE_COUNT }, (_, index) =>
      createCandidate(payment, start + index),
    );
    /** @type {{result: {data: PaymentCheck[]}}} */
    const { result } = await client.postJson("payment-checks", {}, candidates);
    for (const [index, { existing, duplicate_of, error }] of result.data.entries()) {
      if (!existing) {
        if (error) {
          throw new ApiError(error);
        }
        return {
          payment: createCandidate(payment, start + index),
          earlier: duplicate_of ?? earlier,
        };
      }
      const mayBePaid = !isFailed(existing) || existing.refusal_reason === "possible_duplicate";
      if (existing.payee === payment.payee && mayBePaid) {
        earlier = existing;
      }
    }
  }
}
