/** @file The client of the node that served this page. */

/** @import { Problem } from "./types.js" */
import { formatAmount } from "./amount.js";

/** Exceeds every `wait` that the console uses, plus the node's own timeout of 10 s. */
const RESPONSE_TIMEOUT_MS = 20_000;
/** How long a download may deliver nothing. */
const STALL_TIMEOUT_MS = 60_000;
/** The `Date` header has a resolution of 1 s, so a smaller offset is noise. */
const MIN_CLOCK_OFFSET_MS = 3000;

/** An error response of the node. Any other error leaves a request's outcome unknown. */
export class ApiError extends Error {
  /** @param {Problem} problem */
  constructor(problem) {
    super(problem.detail);
    this.code = problem.code;
    this.field = problem.field;
    this.status = problem.status;
    this.isRetryable = problem.retryable;
  }
}

/** @type {Record<string, string>} By error code, where the node's text is for programmers. */
const ERROR_TEXTS = {
  unauthenticated:
    "This token is not valid. Check that you copied all of it, or ask your administrator for a new one.",
  insufficient_scope: "Your token does not allow this. Ask your administrator for one that does.",
  self_approval: "You submitted this payment, so somebody else must approve it.",
  overloaded: "The server is busy. Try again in a moment.",
  rate_limited: "The server is busy. Try again in a moment.",
  not_cancellable: "This payment is no longer waiting, so it cannot be cancelled.",
};

/**
 * Returns the minor units that the detail of `limit_exceeded` or `refund_exceeded` names as allowed.
 * @param {ApiError} error
 */
export function findAllowedAmount({ message }) {
  return /, which is (\d+)$/.exec(message)?.[1];
}

/** @param {unknown} error */
export function isDailyLimitError(error) {
  return error instanceof ApiError && /max_daily_minor leaves, which is \d+$/.test(error.message);
}

/** @param {ApiError} error */
function describeLimit(error) {
  const amountMinor = findAllowedAmount(error);
  const amount = amountMinor && formatAmount(amountMinor);
  if (error.code === "refund_exceeded") {
    return amountMinor === "0"
      ? "That payment has been refunded in full."
      : `This exceeds what is left to refund of that payment${amount ? `, which is ${amount}` : ""}.`;
  }
  if (isDailyLimitError(error)) {
    return `Your token's daily limit leaves only ${amount}. It counts your payments of the last 24 hours.`;
  }
  const subject = amount ? `more than ${amount} in one payment` : "this payee";
  return `Your token's limits do not allow ${subject}. Ask your administrator.`;
}

/** @param {unknown} error */
export function describeError(error) {
  if (!(error instanceof ApiError)) {
    return "The server did not respond.";
  }
  const { code, message } = error;
  if (code === "not_ready") {
    return `Your firm's servers cannot answer right now. Try again in a moment. If this lasts, tell your administrator: ${message}.`;
  }
  if (code === "limit_exceeded" || code === "refund_exceeded") {
    return describeLimit(error);
  }
  return ERROR_TEXTS[code] ?? `${message.charAt(0).toUpperCase()}${message.slice(1)}.`;
}

/** The token is sent in a header only, never in a URL or a cookie. */
export class ApiClient {
  #token;
  #clockOffsetMs = 0;
  /** Whether the token may submit, cancel and confirm payments. */
  canPay = false;
  /** Whether it may approve and cancel payments. */
  canApprove = false;
  /** What payments record of the token. */
  tokenName = "";
  /** Called when the node refuses the token. */
  onUnauthenticated = () => {};

  /** @param {string} token */
  constructor(token) {
    this.#token = token;
  }

  /** Returns the Unix time by the node's clock. */
  getTimeMs() {
    return Date.now() + this.#clockOffsetMs;
  }

  /**
   * @template T
   * @param {string} path Relative to `/v1/`.
   * @param {Record<string, string>} [query]
   * @returns {Promise<T>}
   */
  async getJson(path, query = {}) {
    const signal = AbortSignal.timeout(RESPONSE_TIMEOUT_MS);
    return (await this.#sendRequest(path, query, { signal })).json();
  }

  /**
   * @template T
   * @param {string} path
   * @param {Record<string, string>} [query]
   * @param {unknown} [body]
   * @returns {Promise<{result: T, isReplay: boolean}>}
   */
  async postJson(path, query = {}, body = undefined) {
    const signal = AbortSignal.timeout(RESPONSE_TIMEOUT_MS);
    const options = { method: "POST", body: JSON.stringify(body), signal };
    const response = await this.#sendRequest(path, query, options);
    return {
      result: await response.json(),
      isReplay: response.headers.get("Idempotent-Replayed") === "true",
    };
  }

  /**
   * Yields the chunks of a response. The request ends when the caller stops iterating.
   * @param {string} path
   * @param {Record<string, string>} query
   * @param {(headers: Headers) => void} [onHeaders]
   */
  async *streamBody(path, query, onHeaders) {
    const controller = new AbortController();
    const startTimer = () => setTimeout(() => controller.abort(), STALL_TIMEOUT_MS);
    let timer = startTimer();
    try {
      const { body, headers } = await this.#sendRequest(path, query, { signal: controller.signal });
      onHeaders?.(headers);
      const reader = body?.getReader();
      for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
        clearTimeout(timer);
        timer = startTimer();
        yield chunk.value;
      }
    } finally {
      clearTimeout(timer);
      controller.abort();
    }
  }

  /**
   * @param {string} path
   * @param {Record<string, string>} query
   * @param {RequestInit} options
   */
  async #sendRequest(path, query, options) {
    const headers = { Authorization: `Bearer ${this.#token}`, "Content-Type": "application/json" };
    const url = `../v1/${path}?${new URLSearchParams(query)}`;
    const response = await fetch(url, { ...options, headers, cache: "no-store" });
    const offsetMs = Date.parse(response.headers.get("Date") ?? "") - Date.now();
    this.#clockOffsetMs = Math.abs(offsetMs) > MIN_CLOCK_OFFSET_MS ? offsetMs : 0;
    if (response.status === 401) {
      this.onUnauthenticated();
    }
    if (response.ok) {
      return response;
    }
    if (response.headers.get("Content-Type") === "application/problem+json") {
      throw new ApiError(await response.json());
    }
    throw new Error(`status ${response.status} without a problem, so not from the node`);
  }
}
