/** @file One page at a time of a list with cursor paging, which stays current while it is in view. */

/** @import { ApiClient } from "./api.js" */
/** @import { Page } from "./types.js" */
import { ApiError, describeError } from "./api.js";
import { createButton, createElement, isInUse, replaceContent } from "./dom.js";
import { sleep } from "./time.js";

const UNCONFIRMED_TEXT =
  "Other members have not confirmed the latest cancellations, refusals or expiries in this list yet.";
const DEFAULT_PAGE_SIZE = 50;
const REFRESH_DELAY_MS = 2000;
/** The pause after a refresh, as a multiple of its duration. It limits the load of a slow search. */
const REFRESH_BACKOFF_FACTOR = 10;
/** The network, not the search, may have been slow, so the backoff must not leave a list stale. */
const MAX_REFRESH_BACKOFF_MS = 5000;

/** @typedef {Record<string, string> | (() => Promise<Record<string, string>>)} Query */

/** @template {{id?: string | null, sequence?: number | null, number?: number, date?: string}} T */
export class PagedList {
  #client;
  #path;
  #createTable;
  #pageSize;
  #frame = createElement("div", "table-frame");
  #message = createElement("span", "note");
  #retryButton = createButton("Retry", "", () => this.#openPage(this.#cursors));
  #refreshButton = createButton("Refresh", "", () => this.#openPage(this.#cursors));
  #newerButton = createButton("Newer", "", () => this.#openPage(this.#cursors.slice(0, -1)));
  #olderButton = createButton("Older", "", () =>
    this.#openPage([...this.#cursors, this.#nextCursor]),
  );
  #buttons = [this.#retryButton, this.#refreshButton, this.#newerButton, this.#olderButton];
  /** @type {Query | null} */
  #query = null;
  /** @type {(string | null)[]} The cursor of each page up to the current one. */
  #cursors = [];
  /** @type {string | null} */
  #nextCursor = null;
  /** @type {T[] | null} */
  #shownItems = null;
  /** Identifies the latest load. An earlier one stops at its next response. */
  #loadCount = 0;
  #isOpening = false;

  /**
   * @param {ApiClient} client
   * @param {string} path
   * @param {HTMLElement} container
   * @param {(items: T[]) => HTMLElement} createTable
   * @param {number} pageSize
   */
  constructor(client, path, container, createTable, pageSize = DEFAULT_PAGE_SIZE) {
    this.#pageSize = pageSize;
    this.#client = client;
    this.#path = path;
    this.#createTable = createTable;
    this.#message.role = "status";
    container.append(this.#frame, createElement("div", "actions", this.#message, ...this.#buttons));
    void this.#refreshPeriodically();
  }

  /** @param {Query} query A function is called again for each refresh. */
  loadFirstPage(query) {
    this.#query = query;
    return this.#openPage([null]);
  }

  /** @param {string} text Why there is no query to run. */
  showInvalidQuery(text) {
    this.#query = null;
    this.#clearPage("error", text);
  }

  async #refreshPeriodically() {
    for (let durationMs = 0; ;) {
      await sleep(
        REFRESH_DELAY_MS + Math.min(REFRESH_BACKOFF_FACTOR * durationMs, MAX_REFRESH_BACKOFF_MS),
      );
      const startMs = performance.now();
      const isInView = !document.hidden && !this.#frame.closest("[hidden]");
      if (isInView && this.#query && !this.#isOpening) {
        await this.#loadPage();
      }
      durationMs = this.#retryButton.hidden ? performance.now() - startMs : 0;
    }
  }

  /** @param {(string | null)[]} cursors */
  async #openPage(cursors) {
    const focusedButton = this.#buttons.find((button) => button.matches(":focus-visible"));
    this.#clearPage("note", "Loading…");
    this.#cursors = cursors;
    this.#isOpening = true;
    await this.#loadPage();
    if (
      focusedButton &&
      [document.body, focusedButton].some((it) => it === document.activeElement)
    ) {
      [focusedButton, ...this.#buttons].find((button) => !button.hidden)?.focus();
    }
  }

  async #loadPage(allowsUnconfirmed = false) {
    const loadNumber = ++this.#loadCount;
    /** @type {T[]} */
    let items = [];
    let cursor = this.#cursors.at(-1) ?? null;
    try {
      const query = typeof this.#query === "function" ? await this.#query() : this.#query;
      // The node bounds the work of each request, so a short page may not be the last.
      do {
        if (this.#isOpening && items.length > 0) {
          this.#showItems(items);
        }
        const limit = String(this.#pageSize - items.length);
        /** @type {Page<T>} */
        const page = await this.#client.getJson(this.#path, {
          ...query,
          limit,
          ...(allowsUnconfirmed && { allow_unconfirmed: "true" }),
          ...(cursor && { cursor }),
        });
        if (loadNumber !== this.#loadCount) {
          return;
        }
        items = [...items, ...page.data];
        cursor = page.next_cursor;
      } while (cursor !== null && items.length < this.#pageSize);
      if (items.length === 0 && this.#cursors.length > 1) {
        void this.#openPage(this.#cursors.slice(0, -1));
        return;
      }
      this.#showPage(items, cursor);
      if (allowsUnconfirmed) {
        this.#showMessage("error", UNCONFIRMED_TEXT);
      }
    } catch (error) {
      if (loadNumber !== this.#loadCount) {
        return;
      }
      const isNotReady = error instanceof ApiError && error.code === "not_ready";
      if (isNotReady && this.#path === "payments" && !allowsUnconfirmed) {
        await this.#loadPage(true);
        return;
      }
      // A rollback invalidates the cursors of all pages.
      if (
        error instanceof ApiError &&
        error.code === "unknown_cursor" &&
        this.#cursors.length > 1
      ) {
        void this.#openPage([null]);
        return;
      }
      this.#retryButton.hidden = false;
      this.#showMessage("error", `The list could not be loaded. ${describeError(error)}`);
    }
    this.#isOpening = false;
  }

  /**
   * @param {T[]} items
   * @param {string | null} nextCursor
   */
  #showPage(items, nextCursor) {
    /** @param {T[] | null} list */
    const listKeys = (list) =>
      String(list?.map((item) => item.id ?? item.sequence ?? item.date ?? item.number));
    const hasMovedRows = listKeys(items) !== listKeys(this.#shownItems);
    const isPaused = !this.#isOpening && hasMovedRows && isInUse(this.#frame);
    this.#frame.classList.toggle("stale", isPaused);
    this.#refreshButton.hidden = !isPaused;
    this.#retryButton.hidden = true;
    if (isPaused) {
      this.#showMessage("badge warning", "Out of date");
      return;
    }
    this.#showItems(items);
    const pageNumber = this.#cursors.length;
    this.#nextCursor = nextCursor;
    this.#newerButton.hidden = pageNumber === 1;
    this.#olderButton.hidden = nextCursor === null;
    const count = items.length === 1 ? "1 result" : `${items.length} results`;
    this.#showMessage("note", pageNumber === 1 && !nextCursor ? count : `Page ${pageNumber}`);
  }

  /** @param {T[]} items */
  #showItems(items) {
    if (JSON.stringify(items) !== JSON.stringify(this.#shownItems)) {
      this.#shownItems = items;
      replaceContent(this.#frame, this.#createTable(items));
    }
  }

  /**
   * @param {string} className
   * @param {string} text
   */
  #clearPage(className, text) {
    this.#loadCount += 1;
    this.#shownItems = null;
    this.#frame.replaceChildren();
    this.#frame.classList.remove("stale");
    for (const button of this.#buttons) {
      button.hidden = true;
    }
    this.#showMessage(className, text);
  }

  /**
   * @param {string} className
   * @param {string} text
   */
  #showMessage(className, text) {
    if (this.#message.textContent !== text) {
      Object.assign(this.#message, { className, textContent: text });
    }
  }
}
