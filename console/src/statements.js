/** @file The statements page. */

/** @import { ApiClient } from "./api.js" */
/** @import { Column } from "./dom.js" */
/** @import { DailyStatement, StatementSummary } from "./types.js" */
import { formatAmount } from "./amount.js";
import { describeError } from "./api.js";
import { createButton, createElement, createTable, getElement, setText } from "./dom.js";
import { PagedList } from "./paged-list.js";
import { formatTime } from "./time.js";

const DAYS_PER_PAGE = 7;
const FORMATS = [
  { label: "CSV", format: "csv", extension: "csv" },
  { label: "camt.053", format: "camt053", extension: "xml" },
  { label: "JSON", format: "json", extension: "json" },
];

/**
 * @param {string} title
 * @param {(statement: StatementSummary) => string | bigint} getAmount
 * @returns {Column<StatementSummary>}
 */
function createAmountColumn(title, getAmount) {
  return { title, className: "amount", createCell: (it) => formatAmount(getAmount(it)) };
}

/** @param {StatementSummary} statement */
function createBondCell({ opening_bond_minor, slashed_minor, bond_minor, rewarded_minor }) {
  const notes = [];
  if (slashed_minor !== "0") {
    notes.push(`${formatAmount(opening_bond_minor)} − ${formatAmount(slashed_minor)} slashed`);
  }
  if (rewarded_minor !== "0") {
    notes.push(`${formatAmount(rewarded_minor)} reward paid out`);
  }
  const noteElements = notes.map((text) => createElement("div", "note", text));
  return createElement("div", "", formatAmount(bond_minor), ...noteElements);
}

/** @type {Column<StatementSummary>[]} */
const FIGURE_COLUMNS = [
  { title: "Block", className: "", createCell: (it) => String(it.ledger_height) },
  createAmountColumn("Opening", (it) => it.opening_minor),
  createAmountColumn("Received", (it) => it.received_minor),
  createAmountColumn("Sent", (it) => it.sent_minor),
  createAmountColumn("Deposited", (it) => it.deposited_minor),
  createAmountColumn(
    "Withdrawn or released",
    (it) => BigInt(it.withdrawn_minor) + BigInt(it.released_minor),
  ),
  createAmountColumn("Closing", (it) => it.closing_minor),
  { title: "Bond", className: "amount", createCell: createBondCell },
];

/** @param {DailyStatement[]} days */
function createDayTable(days) {
  if (days.length === 0) {
    return createElement("p", "empty", "No day has a statement yet.");
  }
  /** @param {DailyStatement} day */
  const createDateCell = ({ date, complete }) =>
    createElement("span", "", date, createElement("span", "note", complete ? "" : " so far"));
  return createTable(
    "",
    [
      { title: "Day (UTC)", className: "", createCell: createDateCell },
      { title: "Statements", className: "", createCell: (it) => `${it.first_number}–${it.number}` },
      ...FIGURE_COLUMNS,
    ],
    days,
  );
}

/**
 * @param {ApiClient} client
 * @param {StatementSummary} statement
 */
function createDownloadButtons(client, { number }) {
  const buttons = FORMATS.map(({ label, format, extension }) =>
    createButton(label, "link", () => {
      setText("statement-error", "");
      client
        .downloadFile(`statements/${number}`, { format }, `statement-${number}.${extension}`)
        .catch((error) => setText("statement-error", describeError(error)));
    }),
  );
  return createElement("span", "", ...buttons);
}

/**
 * @param {ApiClient} client
 * @param {StatementSummary[]} statements
 */
function createStatementTable(client, statements) {
  if (statements.length === 0) {
    return createElement(
      "p",
      "empty",
      "No statements yet. Each settlement on the ledger produces one.",
    );
  }
  return createTable(
    "",
    [
      { title: "Number", className: "", createCell: (it) => String(it.number) },
      { title: "Settled", className: "", createCell: (it) => formatTime(it.settled_at) },
      ...FIGURE_COLUMNS,
      {
        title: "Download",
        className: "action",
        createCell: (it) => createDownloadButtons(client, it),
      },
    ],
    statements,
  );
}

/**
 * Returns a function that loads the newest days and statements.
 * @param {ApiClient} client
 */
export function createStatementsPage(client) {
  const container = getElement("statement-results", HTMLElement);
  const list = new PagedList(
    client,
    "statements",
    container,
    createStatementTable.bind(null, client),
  );
  const dayContainer = getElement("day-results", HTMLElement);
  const days = new PagedList(
    client,
    "daily-statements",
    dayContainer,
    createDayTable,
    DAYS_PER_PAGE,
  );
  return async () => {
    await Promise.all([days.loadFirstPage({}), list.loadFirstPage({})]);
  };
}
