/** @file The page of the payments that wait for a person: approvals and holds. */

/** @import { ApiClient } from "./api.js" */
/** @import { ListedPayment } from "./types.js" */
import { getElement } from "./dom.js";
import { PagedList } from "./paged-list.js";
import { createPaymentTable } from "./payments.js";

/**
 * Returns a function that loads both lists.
 * @param {ApiClient} client
 */
export function createApprovalsPage(client) {
  const loaders = ["approval", "release"].map((cause) => {
    const list = new PagedList(
      client,
      "payments",
      getElement(`${cause}-results`, HTMLElement),
      (/** @type {ListedPayment[]} */ payments) => createPaymentTable(client, payments),
    );
    return () => list.loadFirstPage({ waiting_on: cause });
  });
  return () => Promise.all(loaders.map((loadList) => loadList()));
}
