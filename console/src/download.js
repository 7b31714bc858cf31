/** @file Downloads, which show their progress and are saved only if they are complete. */

/** @import { ApiClient } from "./api.js" */
import { ApiError, describeError } from "./api.js";
import { createButton, showErrorToast, showToast } from "./dom.js";

const SUCCESS_DISPLAY_MS = 4000;
const QUOTE_BYTE = 0x22;
/** Exceeds the length of the last line in every format. */
const TAIL_BYTES = 2048;

/** @typedef {{label: string, query: Record<string, string>, extension: string, ending: RegExp}} FileFormat */

/** @type {FileFormat[]} A proxy may present a truncated body as complete, so its end is checked. */
export const STATEMENT_FORMATS = [
  { label: "CSV", query: { format: "csv" }, extension: "csv", ending: /\n\d+,closing,.*\r\n$/ },
  { label: "camt.053", query: { format: "camt053" }, extension: "xml", ending: /<\/Document>\n$/ },
  {
    label: "JSON",
    query: { format: "json" },
    extension: "json",
    ending: /\n],"entry_count":.*\n$/,
  },
];
/** @type {FileFormat} */
export const RECEIPT_FORMAT = {
  label: "Download receipt",
  query: {},
  extension: "json",
  ending: /[^\\]"}}?$/,
};

/**
 * Throws unless the whole file arrives.
 * @param {AsyncIterable<Uint8Array<ArrayBuffer>>} chunks
 * @param {FileFormat} format
 * @param {(byteCount: number) => void} onProgress
 */
async function collectFile(chunks, format, onProgress) {
  const parts = [];
  let byteCount = 0;
  // A payer's text can imitate the last row of a CSV file, but only between quotes.
  let isQuoted = false;
  for await (const chunk of chunks) {
    parts.push(new Blob([chunk]));
    byteCount += chunk.length;
    onProgress(byteCount);
    for (const byte of format.extension === "csv" ? chunk : []) {
      isQuoted = isQuoted !== (byte === QUOTE_BYTE);
    }
  }
  const file = new Blob(parts);
  if (isQuoted || !format.ending.test(await file.slice(-TAIL_BYTES).text())) {
    throw new Error(`the file ends after ${byteCount} bytes, before its last line`);
  }
  return file;
}

/**
 * @param {ApiClient} client
 * @param {string} path
 * @param {string} baseName
 * @param {FileFormat} format
 */
async function downloadFile(client, path, baseName, format) {
  let fileName = `${baseName}.${format.extension}`;
  // Only the node knows whether the ledger has passed the end of a period.
  const chunks = client.streamBody(path, format.query, (headers) => {
    if (/-incomplete\.\w+"$/.test(headers.get("Content-Disposition") ?? "")) {
      fileName = `${baseName}-incomplete.${format.extension}`;
    }
  });
  const message = showToast(`Downloading ${fileName}…`);
  try {
    const file = await collectFile(chunks, format, (byteCount) => {
      message.textContent = `Downloading ${fileName}… ${(byteCount / 1e6).toFixed(1)} MB`;
    });
    const href = URL.createObjectURL(file);
    Object.assign(document.createElement("a"), { href, download: fileName }).click();
    URL.revokeObjectURL(href);
    message.textContent = `Saved ${fileName}.`;
    setTimeout(() => message.remove(), SUCCESS_DISPLAY_MS);
  } catch (error) {
    const cause =
      error instanceof ApiError ? describeError(error) : "The download was interrupted. Try again.";
    message.remove();
    showErrorToast(`${fileName} was not saved. ${cause}`);
  }
}

/**
 * @param {ApiClient} client
 * @param {string} path
 * @param {string} baseName The file's name without its extension.
 * @param {FileFormat} format
 * @param {string} className
 */
export function createDownloadButton(client, path, baseName, format, className) {
  let isRunning = false;
  return createButton(format.label, className, async (event) => {
    // A small file is complete before the second click of a double click.
    if (!isRunning && event.detail <= 1) {
      isRunning = true;
      await downloadFile(client, path, baseName, format);
      isRunning = false;
    }
  });
}
