/** @file The search page. */

/** @import { ApiClient } from "./api.js" */
import { parseAmount } from "./amount.js";
import { getElement } from "./dom.js";
import { PagedList } from "./paged-list.js";
import { findMemberName, refreshPayeeNames } from "./pay-form.js";
import { createPaymentTable } from "./payments.js";
import { INVALID_DATE_TEXT } from "./time.js";

/**
 * Returns the instant at which the local day `dayOffset` days after `date` starts.
 * @param {string} date `YYYY-MM-DD`.
 * @param {number} dayOffset
 */
function getStartOfDay(date, dayOffset) {
  const start = new Date(`${date}T00:00`);
  start.setDate(start.getDate() + dayOffset);
  return start.toISOString();
}

/**
 * Throws if a field is invalid.
 * @param {HTMLFormElement} form
 */
function readQuery(form) {
  if (!form.checkValidity()) {
    throw new Error(INVALID_DATE_TEXT);
  }
  const fields = [...new FormData(form)].map(([name, value]) => [name, String(value).trim()]);
  /** @type {Record<string, string>} */
  const { since, until, counterparty, amount_minor, ...filters } = Object.fromEntries(
    fields.filter(([, value]) => value),
  );
  if (since && until && since > until) {
    throw new Error("The first day is after the last day.");
  }
  const name =
    counterparty?.toLowerCase() === "ledger" ? "ledger" : findMemberName(counterparty ?? "");
  if (counterparty && !name) {
    throw new Error(`No other member is named "${counterparty}". Choose one from the list.`);
  }
  return {
    ...filters,
    text_match: "loose",
    ...(amount_minor && { amount_minor: String(parseAmount(amount_minor)) }),
    ...(name && { counterparty: name }),
    ...(since && { since: getStartOfDay(since, 0) }),
    ...(until && { until: getStartOfDay(until, 1) }),
  };
}

/**
 * Returns a function that runs the search.
 * @param {ApiClient} client
 */
export function createSearchPage(client) {
  const form = getElement("search-form", HTMLFormElement);
  const container = getElement("search-results", HTMLElement);
  const list = new PagedList(client, "payments", container, createPaymentTable.bind(null, client));
  for (const field of form.querySelectorAll("input, select")) {
    Object.assign(field, {
      value: history.state?.filters?.[field.getAttribute("name") ?? ""] ?? "",
    });
  }
  let searchCount = 0;
  const runSearch = async () => {
    history.replaceState({ filters: Object.fromEntries(new FormData(form)) }, "");
    const searchNumber = ++searchCount;
    try {
      const counterparty = String(new FormData(form).get("counterparty"));
      await refreshPayeeNames(
        client,
        counterparty.trim().toLowerCase() === "ledger" ? "" : counterparty,
      );
      if (searchNumber === searchCount) {
        void list.loadFirstPage(readQuery(form));
      }
    } catch (error) {
      if (searchNumber === searchCount) {
        list.showInvalidQuery(error instanceof Error ? error.message : String(error));
      }
    }
  };
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    void runSearch();
    container.scrollIntoView({ block: "nearest" });
  });
  return runSearch;
}
