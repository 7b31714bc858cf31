/** @file One page at a time of a list with cursor paging. */

/** @import { ApiClient } from "./api.js" */
/** @import { Page } from "./types.js" */
import { describeError } from "./api.js";
import { createButton, createElement } from "./dom.js";

const DEFAULT_PAGE_SIZE = 50;

/** @template T */
export class PagedList {
  #client;
  #path;
  #createTable;
  #pageSize;
  #frame = createElement("div", "table-frame");
  #message = createElement("span", "note");
  #newerButton = createButton("Newer", "", () => this.#loadPage(this.#cursors.slice(0, -1)));
  #olderButton = createButton("Older", "", () =>
    this.#loadPage([...this.#cursors, this.#nextCursor]),
  );
  /** @type {Record<string, string>} */
  #query = {};
  /** @type {(string | null)[]} The cursor of each page up to the current one. */
  #cursors = [];
  /** @type {string | null} */
  #nextCursor = null;
  /** Identifies the latest load. An earlier one stops at its next response. */
  #loadCount = 0;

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
    container.append(
      this.#frame,
      createElement("div", "actions", this.#message, this.#newerButton, this.#olderButton),
    );
  }

  /** @param {Record<string, string>} query */
  loadFirstPage(query) {
    this.#query = query;
    this.#frame.replaceChildren();
    this.#newerButton.hidden = true;
    this.#olderButton.hidden = true;
    return this.#loadPage([null]);
  }

  /** @param {(string | null)[]} cursors */
  async #loadPage(cursors) {
    const loadNumber = ++this.#loadCount;
    /** @type {T[]} */
    const items = [];
    let cursor = cursors.at(-1) ?? null;
    this.#showMessage("note", "Loading…");
    try {
      // The node bounds the work of each request, so a short page may not be the last.
      do {
        const limit = String(this.#pageSize - items.length);
        /** @type {Page<T>} */
        const page = await this.#client.getJson(this.#path, {
          ...this.#query,
          limit,
          ...(cursor && { cursor }),
        });
        if (loadNumber !== this.#loadCount) {
          return;
        }
        items.push(...page.data);
        cursor = page.next_cursor;
        this.#frame.replaceChildren(this.#createTable(items));
      } while (cursor !== null && items.length < this.#pageSize);
    } catch (error) {
      if (loadNumber === this.#loadCount) {
        this.#showMessage("error", describeError(error));
      }
      return;
    }
    this.#cursors = cursors;
    this.#nextCursor = cursor;
    this.#newerButton.hidden = cursors.length === 1;
    this.#olderButton.hidden = cursor === null;
    const count = items.length === 1 ? "1 result" : `${items.length} results`;
    this.#showMessage(
      "note",
      cursors.length === 1 && cursor === null ? count : `Page ${cursors.length}`,
    );
  }

  /**
   * @param {string} className
   * @param {string} text
   */
  #showMessage(className, text) {
    this.#message.className = className;
    this.#message.textContent = text;
  }
}
