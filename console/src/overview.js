/** @file The balances and the health of the member, polled once a second. */

/** @import { ApiClient } from "./api.js" */
/** @import { Balance, Status } from "./types.js" */
import { formatAmount } from "./amount.js";
import { describeError } from "./api.js";
import { createElement, getElement, setText } from "./dom.js";
import { refreshMembers } from "./members.js";
import { formatCountdown, formatTime, sleep } from "./time.js";

const POLL_DELAY_MS = 1000;
/** How long figures may stay on the page, unmarked, while their request gets no response. */
const STALE_DELAY_MS = 3000;
/** Starts the `waiting_on` of a closed or slashed account. */
const PERMANENT_CAUSE_PREFIX = "nothing: ";

/** When the balance last had no amount that the list of payments lacked. */
let reportedAtMs = performance.now();

/**
 * Explains a balance that is ahead of the list of payments, unless that is only for a moment.
 * @param {bigint} amountMinor
 */
function renderUnreported(amountMinor) {
  reportedAtMs = amountMinor > 0n ? reportedAtMs : performance.now();
  getElement("unreported", HTMLElement).hidden = performance.now() - reportedAtMs < STALE_DELAY_MS;
  setText(
    "unreported",
    `The balance includes ${formatAmount(amountMinor)} from payments that are not listed yet. They are final, and your servers are fetching their details.`,
  );
}

/** @param {Balance} balance */
function renderBalance(balance) {
  setText("available", formatAmount(balance.available_minor));
  setText("pending", formatAmount(balance.pending_out_minor));
  setText("held", formatAmount(balance.held_minor));
  getElement("held-figure", HTMLElement).hidden = balance.held_minor === "0";
  renderUnreported(BigInt(balance.unreported_minor));
  setText("queued", formatAmount(balance.queued_minor));
  setText("settled", formatAmount(balance.settled_minor));
  setText("unsettled", formatAmount(balance.saved_unsettled_minor));
  setText("bond", formatAmount(balance.bond_minor));
  const withdrawableNote = `${formatAmount(balance.withdrawable_minor)} withdrawable`;
  setText("available-note", `${balance.alert?.is_low ? "Low balance. " : ""}${withdrawableNote}`);
  const shortfallNote = `${formatAmount(balance.shortfall_minor)} short`;
  setText("queued-note", balance.shortfall_minor === "0" ? "Scheduled or waiting" : shortfallNote);
}

/**
 * @param {string} label
 * @param {string} tone
 * @param {string[]} warnings
 * @param {string[]} causes The server's own texts, which stay collapsed until they are asked for.
 */
function renderReadiness(label, tone, warnings, causes = []) {
  setText("readiness", label);
  getElement("readiness", HTMLElement).className = `badge ${tone}`;
  const list = getElement("warnings", HTMLElement);
  const key = JSON.stringify([warnings, causes]);
  if (list.dataset.key !== key) {
    list.dataset.key = key;
    const items = warnings.map((warning) => createElement("li", "", warning));
    if (causes.length > 0) {
      const summary = createElement("summary", "", `For your administrator (${causes.length})`);
      const lines = causes.map((cause) => createElement("p", "", cause));
      const details = createElement("details", "", summary, ...lines);
      details.open = list.querySelector("details")?.open ?? false;
      items.push(createElement("li", "", details));
    }
    list.replaceChildren(...items);
  }
}

/** @param {Status} status */
function describeOutage({ waiting_on, member_status, quorum_size }) {
  if (!member_status) {
    return "Your firm's servers cannot take payments right now. If this lasts, tell your administrator.";
  }
  if (waiting_on?.startsWith(PERMANENT_CAUSE_PREFIX)) {
    return `You cannot pay: ${waiting_on.slice(PERMANENT_CAUSE_PREFIX.length)}.`;
  }
  return member_status.connected_member_count < quorum_size
    ? "Too few members are online, so payments are delayed. When enough are back, those that have funds are paid by themselves. Enter one again only once it shows as refused."
    : "Payments are delayed. If this lasts, tell your administrator.";
}

/** @param {Status} status */
function listCauses({ waiting_on, warnings, node }) {
  const deadlineHeight = node?.challenge_deadline_height;
  return [
    ...(waiting_on ? [`The server is waiting on ${waiting_on}.`] : []),
    ...warnings.map((warning) => `Warning: ${warning}.`),
    ...(node?.siblings ?? [])
      .filter(({ connected }) => !connected)
      .map(({ replica }) => `There is no connection to server ${replica}.`),
    ...(deadlineHeight
      ? [
          `The ledger needs this member's answer by block ${deadlineHeight}. It is at block ${node.ledger_height}.`,
        ]
      : []),
  ];
}

function renderUnknownQuorum() {
  getElement("quorum-meter", HTMLMeterElement).value = 0;
  setText("quorum-margin", "–");
  setText("quorum-note", "Unknown while your servers do not answer.");
}

/** @param {Status} status */
function renderQuorum({ member_status, member_count, quorum_size }) {
  const connectedCount = member_status?.connected_member_count;
  const margin = (connectedCount ?? 0) - quorum_size;
  Object.assign(getElement("quorum-meter", HTMLMeterElement), {
    max: member_count,
    optimum: member_count,
    low: quorum_size - 0.5,
    high: Math.min(quorum_size + 0.5, member_count - 0.5),
    value: connectedCount ?? 0,
  });
  if (connectedCount === undefined) {
    renderUnknownQuorum();
    return;
  }
  const absentNames = member_status?.absent_members.join(", ");
  setText("quorum-margin", margin < 0 ? `${-margin} short` : `${margin} to spare`);
  setText(
    "quorum-note",
    `${connectedCount} of ${member_count} members connected, ${quorum_size} needed.${absentNames ? ` Offline: ${absentNames}.` : ""}`,
  );
}

/** @param {Status} status */
function renderNodes({ replica, node }) {
  const nodes = [{ replica, connected: true }, ...(node?.siblings ?? [])];
  const items = nodes
    .sort((left, right) => left.replica - right.replica)
    .map((server) => {
      const role = server.replica === node?.leader ? "leader" : "connected";
      const state = node === null ? "stopped" : server.connected ? role : "unreachable";
      const badge = createElement(
        "span",
        `badge ${node && server.connected ? "good" : "bad"}`,
        state,
      );
      const suffix = server.replica === replica ? " (this one)" : "";
      return createElement("li", "", `Server ${server.replica}${suffix}`, badge);
    });
  getElement("nodes", HTMLElement).replaceChildren(...items);
}

/**
 * @param {Status} status
 * @param {number} nowMs
 */
function renderSettlement({ node, max_safe_outage_seconds }, nowMs) {
  const deadline = node?.next_settlement_at;
  const remainingMs = Date.parse(deadline ?? "") - nowMs;
  setText("countdown", deadline ? (remainingMs > 0 ? formatCountdown(remainingMs) : "due") : "–");
  const windowSeconds = node?.challenge_window_seconds_left ?? null;
  const notes = [
    deadline && `The period ends ${formatTime(deadline)}.`,
    windowSeconds !== null &&
      `The challenge window ends in ${formatCountdown(windowSeconds * 1000)}.`,
    `All your servers may safely be down for ${formatCountdown(max_safe_outage_seconds * 1000)}.`,
  ];
  setText("settlement-note", notes.filter(Boolean).join(" "));
}

/** @param {ApiClient} client */
async function refreshOverview(client) {
  const balances = getElement("balances", HTMLElement);
  /** @param {string} cause */
  const markStale = (cause) => {
    balances.classList.add("stale");
    renderUnknownQuorum();
    for (const badge of document.querySelectorAll("#nodes .badge, #member-list .badge")) {
      Object.assign(badge, { className: "badge", textContent: "unknown" });
    }
    renderReadiness("Disconnected", "bad", [
      `${cause} The figures on this page may be out of date. If this lasts, use another of your firm's servers.`,
    ]);
  };
  const timer = setTimeout(markStale, STALE_DELAY_MS, "The server is slow to respond.");
  try {
    /** @type {[Status, Balance | null]} */
    const [status, balance] = await Promise.all([
      client.getJson("status"),
      client.getJson("balance").catch(() => null),
    ]);
    const warnings = status.waiting_on ? [describeOutage(status)] : [];
    balances.classList.toggle("stale", balance === null);
    if (balance) {
      renderBalance(balance);
    } else {
      warnings.push("The balances may be out of date.");
    }
    renderReadiness(
      status.ready ? "Ready to pay" : "Not ready",
      status.ready ? "good" : "bad",
      warnings,
      listCauses(status),
    );
    renderQuorum(status);
    renderNodes(status);
    renderSettlement(status, client.getTimeMs());
  } catch (error) {
    markStale(describeError(error));
  } finally {
    clearTimeout(timer);
  }
}

/** @param {ApiClient} client */
export async function pollOverview(client) {
  getElement("member-details", HTMLElement).addEventListener("toggle", () =>
    refreshMembers(client),
  );
  for (;;) {
    await Promise.all([refreshOverview(client), refreshMembers(client)]);
    await sleep(POLL_DELAY_MS);
  }
}
