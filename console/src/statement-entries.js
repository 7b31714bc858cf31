/** @file The dialog with the entries of a statement. */

/** @import { ApiClient } from "./api.js" */
/** @import { Column } from "./dom.js" */
/** @import { StatementEntry } from "./types.js" */
import { formatAmount } from "./amount.js";
import { describeError } from "./api.js";
import { createElement, createTable, showDialog } from "./dom.js";
import { createCounterparty, createPurpose, createSignedAmount } from "./payments.js";

const MAX_ENTRY_COUNT = 500;

/** @type {Record<string, string>} */
const TYPE_LABELS = { release: "payout", reward_lock: "locked", undetailed: "no details" };

/** @type {Column<StatementEntry>[]} */
const COLUMNS = [
  {
    title: "Counterparty",
    className: "counterparty",
    createCell: (entry) => createCounterparty(entry.direction, entry.counterparty),
  },
  { title: "Invoice and reference", className: "purpose", createCell: createPurpose },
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
  const decoder = new TextDecoder();
  let partialLine = "";
  for await (const chunk of client.streamBody(path, {})) {
    const lines = (partialLine + decoder.decode(chunk, { stream: true })).split("\n");
    partialLine = lines.pop() ?? "";
    for (const line of lines.filter((line) => !line.endsWith("["))) {
      const isComplete = line.startsWith("]");
      if (isComplete || entries.length === MAX_ENTRY_COUNT) {
        return { entries, isComplete };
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
  const frame = createElement("div", "table-frame entries", "Loading…");
  const note = createElement("p", "note");
  showDialog(title, [note, frame], []);
  try {
    const { entries, isComplete } = await readEntries(client, path);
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
