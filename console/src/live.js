/** @file Follows the event feed, and draws it at a fixed rate however fast events arrive. */

/** @import { ApiClient } from "./api.js" */
/** @import { FeedEvent, Notice, Page } from "./types.js" */
import { Activity, RECENT_PAYMENT_COUNT } from "./activity.js";
import { ApiError } from "./api.js";
import { getElement, isInUse, replaceContent, setText } from "./dom.js";
import { renderFinalityChart } from "./finality-chart.js";
import { createNoticeItems } from "./notices.js";
import { PagedList } from "./paged-list.js";
import { createPaymentTable, listPayments } from "./payments.js";
import { sleep } from "./time.js";

const FINAL_STATUSES = ["saved", "settled", "refused", "cancelled", "expired"];
const WAITING_PAGE_SIZE = 5;
const EVENT_LIMIT = 2000;
/**
 * The feed is polled without `wait`. A browser opens only six HTTP/1.1 connections to a server for
 * all of its tabs, so a long poll in each would delay the requests of the others.
 */
const POLL_DELAY_MS = 500;
const RETRY_DELAY_MS = 1000;
/** How often a search updates the statuses of the payments that events have added. */
const SEARCH_INTERVAL_MS = 5000;
const RENDER_INTERVAL_MS = 500;
const RATE_SECONDS = 5;
/** After this many full pages in a row the console is behind, and skips to the end of the feed. */
const MAX_FULL_PAGE_COUNT = 20;

/**
 * Lists the newest account events and finished payments, because the feed is followed from its end.
 * An unfiltered list would start with all scheduled payments.
 * @param {ApiClient} client
 * @param {Activity} activity
 */
async function loadRecentPayments(client, activity) {
  try {
    /** @type {Page<Notice>} */
    const notices = await client.getJson("account-events");
    activity.mergeNotices(notices.data);
    const results = await Promise.all(
      FINAL_STATUSES.map((status) => listPayments(client, { status }, RECENT_PAYMENT_COUNT)),
    );
    activity.replacePayments(results.flat());
    setText("live-error", "");
  } catch {
    // The feed continues, because it does not depend on the search index.
    setText("live-error", "Earlier payments could not be loaded. Retrying…");
  }
}

/**
 * @param {ApiClient} client
 * @param {Activity} activity
 */
async function followEvents(client, activity) {
  /** @type {string | null} */
  let after = null;
  let fullPageCount = 0;
  let nextSearchMs = 0;
  for (;;) {
    try {
      if (after === null) {
        /** @type {Page<FeedEvent>} */
        const end = await client.getJson("events", { after: "latest" });
        after = end.next_cursor;
        activity.isOutdated = true;
      }
      if (activity.isOutdated || (activity.hasNewPayments && performance.now() >= nextSearchMs)) {
        await loadRecentPayments(client, activity);
        nextSearchMs = performance.now() + SEARCH_INTERVAL_MS;
      }
      const query = { after: String(after), limit: String(EVENT_LIMIT) };
      /** @type {Page<FeedEvent>} */
      const page = await client.getJson("events", query);
      activity.addEvents(page.data);
      fullPageCount = page.data.length === EVENT_LIMIT ? fullPageCount + 1 : 0;
      after = fullPageCount > MAX_FULL_PAGE_COUNT ? null : page.next_cursor;
      if (after === null || fullPageCount === 0) {
        fullPageCount = 0;
        await sleep(POLL_DELAY_MS);
      }
    } catch (error) {
      // The status poll reports an outage. A cursor is refused after a restore from a backup.
      if (error instanceof ApiError && !error.isRetryable) {
        after = null;
        if (error.code === "unknown_cursor") {
          activity.addRollback(client.getTimeMs());
        }
      }
      await sleep(RETRY_DELAY_MS);
    }
  }
}

/**
 * @param {Activity} activity
 * @param {number} currentSecond
 */
function renderRates(activity, currentSecond) {
  const buckets = Array.from({ length: RATE_SECONDS }, (_, age) =>
    activity.buckets.get(currentSecond - 1 - age),
  );
  /** @param {"incomingCount" | "outgoingCount"} field */
  const formatRate = (field) => {
    const rate = buckets.reduce((sum, bucket) => sum + (bucket?.[field] ?? 0), 0) / RATE_SECONDS;
    return rate.toLocaleString("en-US", { maximumFractionDigits: rate < 10 ? 1 : 0 });
  };
  setText(
    "live-rates",
    `${formatRate("incomingCount")}/s in · ${formatRate("outgoingCount")}/s out`,
  );
}

/**
 * Returns a function that loads the waiting payments, which have no events.
 * @param {ApiClient} client
 * @param {string} member
 */
export function startLiveView(client, member) {
  const activity = new Activity(member);
  const container = getElement("live-payments", HTMLElement);
  const pauseButton = getElement("live-pause", HTMLButtonElement);
  pauseButton.addEventListener("click", () => {
    pauseButton.ariaPressed = String(pauseButton.ariaPressed !== "true");
  });
  // Closing a dialog returns the focus to its row, which would pause the list for a user of the mouse.
  container.addEventListener(
    "click",
    (event) => {
      if (event.detail > 0 && event.target instanceof HTMLElement) {
        event.target.blur();
      }
    },
    { capture: true },
  );
  let renderedPayments = activity.recentPayments;
  let renderedNotices = activity.notices;
  setInterval(() => {
    const currentSecond = Math.floor(client.getTimeMs() / 1000);
    renderRates(activity, currentSecond);
    renderFinalityChart(activity, currentSecond);
    if (renderedNotices !== activity.notices) {
      renderedNotices = activity.notices;
      getElement("notices", HTMLElement).replaceChildren(...createNoticeItems(renderedNotices));
    }
    const isPaused =
      isInUse(container) ||
      pauseButton.ariaPressed === "true" ||
      getElement("dialog", HTMLDialogElement).open;
    getElement("live-hold", HTMLElement).hidden = !isPaused;
    if (!isPaused && renderedPayments !== activity.recentPayments) {
      renderedPayments = activity.recentPayments;
      replaceContent(container, createPaymentTable(client, renderedPayments));
    }
  }, RENDER_INTERVAL_MS);
  void followEvents(client, activity);
  /** @param {string} containerId */
  const createList = (containerId) =>
    new PagedList(
      client,
      "payments",
      getElement(containerId, HTMLElement),
      createPaymentTable.bind(null, client),
      WAITING_PAGE_SIZE,
    );
  const [pendingList, queuedList] = [
    createList("pending-payments"),
    createList("waiting-payments"),
  ];
  return () =>
    Promise.all([
      pendingList.loadFirstPage({ status: "pending" }),
      queuedList.loadFirstPage({ status: "queued" }),
    ]);
}
