/**
 * @file The console over a node's own TLS, in Firefox and in Chromium.
 *
 * Playwright drives only its own build of Firefox, so these tests use Puppeteer.
 */

/** @import { ChildProcess } from "node:child_process" */
/** @import { LaunchOptions, Page } from "puppeteer-core" */
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFile, mkdir, readdir } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { launch } from "puppeteer-core";
import {
  CHROMIUM_OPTIONS,
  Devnet,
  EXECUTABLE,
  findProgram,
  runKupari,
  TIMEOUT_MS,
} from "./fixture.js";

const TLS_REPLICA = 2;
const devnet = new Devnet();
/** @type {ChildProcess} */
let tlsNode;

/**
 * Repeats `attempt` until it returns a truthy value without throwing, and returns that value.
 * @template T
 * @param {() => Promise<T | undefined>} attempt
 */
async function waitUntil(attempt) {
  for (const signal = AbortSignal.timeout(TIMEOUT_MS); ; await sleep(100, null, { signal })) {
    const value = await attempt().catch(() => undefined);
    if (value) {
      return value;
    }
  }
}

function getTlsUrl() {
  return devnet.getNode(TLS_REPLICA).url.replace("http:", "https:");
}

before(async () => {
  await devnet.start();
  await devnet.runCommand(`devnet kill --node 0.${TLS_REPLICA}`);
  const { config_file, token } = devnet.getNode(TLS_REPLICA);
  const cwd = dirname(config_file);
  const options = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout api.key
    -out api.crt -subj /CN=node -addext subjectAltName=IP:127.0.0.1
    -addext basicConstraints=critical,CA:FALSE`;
  execFileSync("openssl", options.split(/\s+/), { cwd, stdio: "ignore" });
  await appendFile(config_file, '[api.tls]\ncertificate_file = "api.crt"\nkey_file = "api.key"\n');
  await appendFile(join(cwd, "token"), token, { mode: 0o600 });
  tlsNode = spawn(EXECUTABLE, ["node", "run", "--config", config_file], { stdio: "ignore" });
  const files = ["--ca-file", join(cwd, "api.crt"), "--token-file", join(cwd, "token")];
  await waitUntil(() => runKupari("balance", "--url", getTlsUrl(), ...files));
});

after(async () => {
  if (tlsNode?.kill("SIGKILL")) {
    await once(tlsNode, "exit");
  }
  await devnet.stop();
});

/**
 * Waits until a visible element at `selector` contains `text`.
 * @param {Page} page
 * @param {string} selector
 * @param {string} text
 */
function waitForText(page, selector, text) {
  return page.waitForFunction(
    (selector, text) =>
      [...document.querySelectorAll(selector)].some(
        (it) => it.checkVisibility() && it.textContent?.includes(text),
      ),
    { polling: 100 },
    selector,
    text,
  );
}

/**
 * Clicks the visible and enabled element at `selector` whose text starts with `text`, once there is one.
 * @param {Page} page
 * @param {string} selector
 * @param {string} text
 */
function clickElement(page, selector, text) {
  return page.waitForFunction(
    (selector, text) => {
      const element = [...document.querySelectorAll(`:is(${selector}):not(:disabled)`)].find(
        (it) => it.checkVisibility() && it.textContent?.trim().startsWith(text),
      );
      /** @type {HTMLElement | undefined} */ (element)?.click();
      return element !== undefined;
    },
    { polling: 100 },
    selector,
    text,
  );
}

/** @type {[string, (downloadPath: string) => LaunchOptions][]} */
const BROWSERS = [
  [
    "Firefox",
    (downloadPath) => ({
      browser: "firefox",
      executablePath: findProgram("firefox-esr", "FIREFOX"),
      extraPrefsFirefox: {
        "browser.download.folderList": 2,
        "browser.download.dir": downloadPath,
        // The panel would take the keyboard focus.
        "browser.download.alwaysOpenPanel": false,
      },
    }),
  ],
  [
    "Chromium",
    (downloadPath) => ({
      executablePath: findProgram("chromium", "CHROMIUM"),
      // Playwright has no sandbox either, because root cannot have one.
      args: [...CHROMIUM_OPTIONS, "--no-sandbox"],
      downloadBehavior: { policy: "allow", downloadPath },
    }),
  ],
];

for (const [name, createOptions] of BROWSERS) {
  test(`${name} pays, follows the feed, approves and downloads over TLS`, async (context) => {
    const downloadPath = join(devnet.directory, name);
    await mkdir(downloadPath);
    const browser = await launch({
      ...createOptions(downloadPath),
      acceptInsecureCerts: true,
      defaultViewport: { width: 1280, height: 800 },
      timeout: TIMEOUT_MS,
    });
    context.after(() => browser.close());
    const page = await browser.newPage();
    page.setDefaultTimeout(TIMEOUT_MS);
    /** @type {string[]} */
    const errors = [];
    page.on("pageerror", (error) => errors.push(String(error)));
    await page.goto(getTlsUrl());
    await page.waitForSelector("#token:focus");
    await page.keyboard.type(devnet.getNode().token);
    await page.keyboard.press("Enter");
    await waitForText(page, "header *, main *", "Ready to pay");

    await devnet.runCommand(`pay --member 2 --payee member-0 --amount 8 --invoice IN-${name}-1`);
    await waitForText(page, "#live-payments", `IN-${name}-1`);
    await clickElement(page, "#live-payments tr:first-child button", "Details");
    await clickElement(page, "button", "Download receipt");
    const genesisFile = join(devnet.directory, "genesis.json");
    // Firefox creates the file before it has written it.
    const result = await waitUntil(async () => {
      const [file = ""] = await readdir(downloadPath);
      return runKupari("receipt", "verify", "--genesis", genesisFile, join(downloadPath, file));
    });
    assert.match(result, new RegExp(`IN-${name}-1`));
    await page.keyboard.press("Escape");

    await clickElement(page, "a", "New payment");
    await page.waitForSelector("#pay-page h1:focus");
    for (const text of ["member-1", "1,250.50", `Order of ${name}`]) {
      await page.keyboard.press("Tab");
      await page.keyboard.type(text);
    }
    await page.keyboard.press("Enter");
    await clickElement(page, "dialog button", "Pay 1,250.50 EUR");
    await waitForText(page, "#pay-outcome", "Paid and final");

    const rules = `--name clerk-${name.toLowerCase()} --permissions read,pay --approval-above 5`;
    const token = (await devnet.runCommand(`tokens create --member 0 ${rules}`)).trim();
    const response = await fetch(`${devnet.getNode().url}/v1/payments`, {
      method: "POST",
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      body: JSON.stringify({ id: name, payee: "member-3", amount_minor: "600" }),
    });
    assert.equal(response.status, 202);
    await clickElement(page, "a", "Approvals");
    await clickElement(page, "#approval-results button", "Details");
    await clickElement(page, "dialog button", "Approve 6.00");
    await waitForText(page, "dialog", "Paid and final");
    await page.keyboard.press("Escape");

    await clickElement(page, "a", "Payments");
    await waitForText(page, "#search-results", `Order of ${name}`);
    await devnet.runCommand("settle --member 0");
    await clickElement(page, "a", "Statements");
    await waitUntil(async () => {
      await page.reload();
      return page.waitForSelector("#day-results tbody tr", { timeout: 2000 });
    });
    await clickElement(page, "#day-results button", "Entries");
    await waitForText(page, "dialog", "Closing balance");
    assert.deepEqual(errors, []);
  });
}
