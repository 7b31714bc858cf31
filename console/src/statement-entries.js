/** @file The dialog with the entries of a statement. */

/** @import { ApiClient } from "./api.js" */
/** @import { Column } from "./dom.js" */
/** @import { StatementEntry, StatementSummary } from "./types.js" */
import { formatAmount } from "./amount.js";
import { describeError } from "./api.js";
import {
  createElement,
  createFieldList,
  createIsolatedText,
  createTable,
  showDialog,
} from "./dom.js";
import { createCounterparty, createPurpose, createSignedAmount } from "./payments.js";
import { formatUtcTime } from "./time.js";

const MAX_ENTRY_COUNT = 500;

/** @type {Record<string, string>} */
const TYPE_LABELS = { release: "payout", reward_lock: "locked", undetailed: "no details" };

/** @type {Column<StatementEntry>[]} */
const COLUMNS = [
  {
    title: "Recorded (UTC)",
    className: "time",
    createCell: ({ saved_at }) => (saved_at ? formatUtcTime(saved_at) : ""),
  },
  {
    title: "Counterparty",
    className: "counterparty",
    createCell: (entry) => createCounterparty(entry.direction, entry.counterparty),
  },
  {
    title: "Invoice, reference and id",
    className: "purpose",
    createCell: (entry) =>
      createElement(
        "div",
        "",
        createPurpose(entry),
        createElement("div", "note", createIsolatedText(entry.id ?? "")),
      ),
  },
  {
    title: "Type",
    className: "status",
    createCell: ({ type }) => TYPE_LABELS[type] ?? type.replaceAll("_", " "),
  },
  {
    title: "Amount",
    className: "amount",
    createCell: (entry) => createSignedAmount(entry, entry.direction),
  },
  {
    title: "Balance",
    className: "balance",
    createCell: (entry) => formatAmount(entry.balance_minor),
  },
];

/**
 * Reads the start of a JSON statement, which has one entry per line and may have millions.
 * @param {ApiClient} client
 * @param {string} path
 */
async function readEntries(client, path) {
  /** @type {StatementEntry[]} */
  const entries = [];
  /** @type {StatementSummary | undefined} */
  let summary;
  const decoder = new TextDecoder();
  let partialLine = "";
  for await (const chunk of client.streamBody(path, {})) {
    const lines = (partialLine + decoder.decode(chunk, { stream: true })).split("\n");
    partialLine = lines.pop() ?? "";
    for (const line of lines) {
      if (!summary) {
        summary = JSON.parse(`${line}]}`).summary;
        continue;
      }
      const isComplete = line.startsWith("]");
      if (isComplete || entries.length === MAX_ENTRY_COUNT) {
        return { summary, entries, isComplete };
      }
      entries.push(JSON.parse(line.replace(/,$/, "")));
    }
  }
  throw new Error(`the statement ends after ${entries.length} entries, before its last line`);
}

/**
 * @param {ApiClient} client
 * @param {string} path
 * @param {string} title
 */
export async function showEntries(client, path, title) {
  const balances = createElement("div", "");
  const frame = createElement("div", "table-frame entries", "Loading…");
  const note = createElement("p", "note");
  showDialog(title, [balances, note, frame], []);
  try {
    // A day gains statements, so its balances must come from the same response as its entries.
    const { summary, entries, isComplete } = await readEntries(client, path);
    balances.append(
      createFieldList([
        ["Opening balance", formatAmount(summary.opening_minor)],
        ["Closing balance", formatAmount(summary.closing_minor)],
      ]),
    );
    frame.replaceChildren(
      entries.length > 0 ? createTable("payments", COLUMNS, entries) : "No entries.",
    );
    note.append(
      isComplete ? "" : `These are the first ${MAX_ENTRY_COUNT} entries. A download has all.`,
    );
  } catch (error) {
    frame.replaceChildren(createElement("p", "error", describeError(error)));
  }
}
