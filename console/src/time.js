/** @file Times and durations. */

/** This locale writes ISO 8601 dates. The time zone is the browser's. */
const DATE_TIME = new Intl.DateTimeFormat("sv-SE", { dateStyle: "short", timeStyle: "medium" });

/**
 * The current names of the zones that Chromium calls by a former one, which a system may lack.
 * @type {Record<string, string>}
 */
const CURRENT_ZONE_NAMES = {
  "Africa/Asmera": "Africa/Asmara",
  "America/Buenos_Aires": "America/Argentina/Buenos_Aires",
  "America/Catamarca": "America/Argentina/Catamarca",
  "America/Cordoba": "America/Argentina/Cordoba",
  "America/Godthab": "America/Nuuk",
  "America/Indianapolis": "America/Indiana/Indianapolis",
  "America/Jujuy": "America/Argentina/Jujuy",
  "America/Louisville": "America/Kentucky/Louisville",
  "America/Mendoza": "America/Argentina/Mendoza",
  "Asia/Calcutta": "Asia/Kolkata",
  "Asia/Katmandu": "Asia/Kathmandu",
  "Asia/Rangoon": "Asia/Yangon",
  "Asia/Saigon": "Asia/Ho_Chi_Minh",
  "Atlantic/Faeroe": "Atlantic/Faroe",
  "Europe/Kiev": "Europe/Kyiv",
  "Pacific/Enderbury": "Pacific/Kanton",
  "Pacific/Ponape": "Pacific/Pohnpei",
  "Pacific/Truk": "Pacific/Chuuk",
};

/** Returns the IANA name of the browser's time zone. */
export function getTimeZoneName() {
  const { timeZone } = DATE_TIME.resolvedOptions();
  return CURRENT_ZONE_NAMES[timeZone] ?? timeZone;
}

/** A browser reads the typed year 28 as 0028, so each date input has a `min`. */
export const INVALID_DATE_TEXT = "Enter a complete date, with a four-digit year from 2000 on.";

/** @param {string} timestamp RFC 3339. */
export function formatTime(timestamp) {
  return DATE_TIME.format(new Date(timestamp));
}

/** @param {string} timestamp RFC 3339. */
export function formatUtcTime(timestamp) {
  return new Date(timestamp).toLocaleString("sv-SE", { timeZone: "UTC" });
}

/** @param {number} durationMs */
export function formatLatency(durationMs) {
  return durationMs < 1000 ? `${durationMs} ms` : `${Number((durationMs / 1000).toFixed(1))} s`;
}

/** @param {number} durationMs */
export function formatCountdown(durationMs) {
  const seconds = Math.ceil(durationMs / 1000);
  const minutes = Math.floor(seconds / 60);
  if (minutes >= 60) {
    return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  }
  return minutes > 0 ? `${minutes} min ${seconds % 60} s` : `${seconds} s`;
}

/** @param {number} durationMs */
export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}
