/** @file The statements page. */

/** @import { ApiClient } from "./api.js" */
/** @import { Column } from "./dom.js" */
/** @import { DailyStatement, Page, StatementSummary } from "./types.js" */
import { formatAmount } from "./amount.js";
import { createButton, createElement, createTable, getElement } from "./dom.js";
import { createDownloadButton, STATEMENT_FORMATS } from "./download.js";
import { PagedList } from "./paged-list.js";
import { showEntries } from "./statement-entries.js";
import { formatUtcTime, getTimeZoneName, INVALID_DATE_TEXT } from "./time.js";

const DAYS_PER_PAGE = 7;

/**
 * @param {string} title
 * @param {(statement: StatementSummary) => string | bigint} getAmount
 * @returns {Column<StatementSummary>}
 */
function createAmountColumn(title, getAmount) {
  return {
    title,
    className: "amount",
    createCell: (statement) => formatAmount(getAmount(statement)),
  };
}

/** @param {StatementSummary} statement */
function createBondCell({ opening_bond_minor, slashed_minor, bond_minor, rewarded_minor }) {
  const notes = [];
  if (slashed_minor !== "0") {
    notes.push(`${formatAmount(opening_bond_minor)} − ${formatAmount(slashed_minor)} slashed`);
  }
  if (rewarded_minor !== "0") {
    notes.push(`${formatAmount(rewarded_minor)} reward, locked`);
  }
  const noteElements = notes.map((text) => createElement("div", "note", text));
  return createElement("div", "", formatAmount(bond_minor), ...noteElements);
}

/** @type {Column<StatementSummary>[]} */
const FIGURE_COLUMNS = [
  createAmountColumn("Opening", (statement) => statement.opening_minor),
  createAmountColumn("Received", (statement) => statement.received_minor),
  createAmountColumn("Sent", (statement) => statement.sent_minor),
  createAmountColumn("Deposited", (statement) => statement.deposited_minor),
  createAmountColumn(
    "Withdrawn or released",
    (statement) => BigInt(statement.withdrawn_minor) + BigInt(statement.released_minor),
  ),
  createAmountColumn("Closing", (statement) => statement.closing_minor),
  { title: "Bond", className: "amount", createCell: createBondCell },
];

/**
 * @param {ApiClient} client
 * @param {string} collection
 * @param {string | number} key A date or a statement's number.
 */
function createActions(client, collection, key) {
  const path = `${collection}/${key}`;
  return createElement(
    "span",
    "actions",
    createButton("Entries", "link", () => showEntries(client, path, `Statement ${key}`)),
    ...STATEMENT_FORMATS.map((format) =>
      createDownloadButton(client, path, `statement-${key}`, format, "link"),
    ),
  );
}

/**
 * @param {ApiClient} client
 * @param {DailyStatement[]} days
 */
function createDayTable(client, days) {
  if (days.length === 0) {
    return createElement("p", "empty", "No statements up to this day.");
  }
  /** @param {DailyStatement} day */
  const createDateCell = ({ date, complete }) =>
    createElement("span", "", date, createElement("span", "note", complete ? "" : " so far"));
  return createTable(
    "figures",
    [
      { title: "Day (UTC)", className: "", createCell: createDateCell },
      {
        title: "Statements",
        className: "",
        createCell: (statement) => `${statement.first_number}–${statement.number}`,
      },
      ...FIGURE_COLUMNS,
      {
        title: "",
        className: "action",
        createCell: (day) => createActions(client, "daily-statements", day.date),
      },
    ],
    days,
  );
}

/**
 * @param {ApiClient} client
 * @param {StatementSummary[]} statements
 * @param {boolean} hasLastDay
 */
function createStatementTable(client, statements, hasLastDay) {
  if (statements.length === 0) {
    return createElement(
      "p",
      "empty",
      hasLastDay
        ? "No settlements up to this day."
        : "No statements yet. Each settlement on the ledger produces one.",
    );
  }
  return createTable(
    "figures",
    [
      { title: "Number", className: "", createCell: (statement) => String(statement.number) },
      {
        title: "Settled (UTC)",
        className: "",
        createCell: (statement) => formatUtcTime(statement.settled_at),
      },
      ...FIGURE_COLUMNS,
      {
        title: "",
        className: "action",
        createCell: (statement) => createActions(client, "statements", statement.number),
      },
    ],
    statements,
  );
}

/**
 * Shows the download buttons while the form has a valid period.
 * @param {ApiClient} client
 */
function renderPeriodDownloads(client) {
  const from = getElement("period-from", HTMLInputElement).value;
  const to = getElement("period-to", HTMLInputElement).value;
  const isValid = getElement("period-form", HTMLFormElement).checkValidity() && from <= to;
  const name = `statement-${from}-to-${to}`;
  const buttons = STATEMENT_FORMATS.map((format) => {
    const query = { ...format.query, from, to, time_zone: getTimeZoneName() };
    return createDownloadButton(client, "period-statement", name, { ...format, query }, "");
  });
  const errors =
    to && from > to ? [createElement("p", "error", "The period ends before it starts.")] : [];
  getElement("period-downloads", HTMLElement).replaceChildren(...(isValid ? buttons : errors));
}

/**
 * Returns a function that loads the newest days and statements.
 * @param {ApiClient} client
 */
export function createStatementsPage(client) {
  const dateInput = getElement("statement-date", HTMLInputElement);
  const container = getElement("statement-results", HTMLElement);
  const list = new PagedList(
    client,
    "statements",
    container,
    (/** @type {StatementSummary[]} */ statements) =>
      createStatementTable(client, statements, dateInput.value !== ""),
  );
  const dayContainer = getElement("day-results", HTMLElement);
  const days = new PagedList(
    client,
    "daily-statements",
    dayContainer,
    createDayTable.bind(null, client),
    DAYS_PER_PAGE,
  );
  getElement("period-form", HTMLFormElement).addEventListener("input", () =>
    renderPeriodDownloads(client),
  );
  let hadBadInput = false;
  const loadLists = async () => {
    hadBadInput = dateInput.validity.badInput;
    if (!dateInput.validity.valid) {
      days.showInvalidQuery(INVALID_DATE_TEXT);
      list.showInvalidQuery(INVALID_DATE_TEXT);
      return;
    }
    const cursor = dateInput.value;
    if (!cursor) {
      await Promise.all([days.loadFirstPage({}), list.loadFirstPage({})]);
      return;
    }
    void days.loadFirstPage({ cursor });
    // The day's last statement changes until the day is complete.
    await list.loadFirstPage(async () => {
      /** @type {Page<DailyStatement>} */
      const page = await client.getJson("daily-statements", { cursor, limit: "1" });
      return { cursor: String(page.data[0]?.number ?? 0) };
    });
  };
  dateInput.addEventListener("change", loadLists);
  // An empty field and a date that does not exist have the same `value`, so no `change` separates them.
  for (const type of ["keyup", "blur"]) {
    dateInput.addEventListener(type, () => {
      if (dateInput.validity.badInput !== hadBadInput) {
        void loadLists();
      }
    });
  }
  return loadLists;
}
