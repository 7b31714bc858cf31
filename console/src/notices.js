/** @file The events of the account that are not payments. */

/** @import { Notice } from "./types.js" */
import { formatAmount } from "./amount.js";
import { createElement } from "./dom.js";
import { formatTime } from "./time.js";

/** @type {Record<string, (data: Notice["data"]) => string>} By event type. */
const DESCRIPTIONS = {
  "account.deposited": ({ amount_minor }) => `${formatAmount(amount_minor)} was deposited.`,
  "account.released": ({ amount_minor }) =>
    `${formatAmount(amount_minor)} was paid out of the closed account.`,
  "account.slashed": ({ amount_minor }) =>
    `A penalty of ${formatAmount(amount_minor)} was taken from the bond.`,
  "account.rewarded": ({ amount_minor }) =>
    `A fraud report earned a reward of ${formatAmount(amount_minor)}.`,
  "account.deposit_reverted": ({ amount_minor }) =>
    `A restore of the ledger reverted a deposit of ${formatAmount(amount_minor)}.`,
  "account.release_reverted": ({ amount_minor }) =>
    `A restore of the ledger reverted a payout of ${formatAmount(amount_minor)}.`,
  "account.slashing_reverted": ({ amount_minor }) =>
    `A restore of the ledger reverted a penalty of ${formatAmount(amount_minor)}.`,
  "account.reward_reverted": ({ amount_minor }) =>
    `A restore of the ledger reverted a reward of ${formatAmount(amount_minor)}.`,
  "payment.details_received": ({ payer }) =>
    `The details of an earlier payment from ${payer} have arrived.`,
  "payment.unrecovered_range": ({ amount_minor, payee }) =>
    `${formatAmount(amount_minor)} was paid to ${payee} in payments whose records are lost.`,
  "balance.low": ({ level_minor }) => `The balance fell below ${formatAmount(level_minor)}.`,
  "balance.restored": ({ available_minor }) =>
    `The balance is back at ${formatAmount(available_minor)}.`,
  "member.rolled_back": () =>
    "Your servers lost their latest records. Check the waiting payments: some may be on hold or missing.",
  "member.restarted": () =>
    "All of your servers restarted. If they were restored from a snapshot, enter your latest waiting payments again.",
  "statement.created": ({ number }) => `Statement ${number} is ready.`,
  "statement.discarded": () => "A restore of the ledger discarded your latest statements.",
};

/** @param {{type: string}} event Later versions add types. */
export function isKnownNotice({ type }) {
  return Object.hasOwn(DESCRIPTIONS, type);
}

/** @param {Notice[]} notices */
export function createNoticeItems(notices) {
  return notices.flatMap(({ type, data, timestamp }) => {
    const text = DESCRIPTIONS[type]?.(data);
    return text
      ? [createElement("li", "", createElement("div", "note", formatTime(timestamp)), text)]
      : [];
  });
}
