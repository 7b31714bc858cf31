/** @file A temporary devnet, and a browser that is signed in to its first member. */

import { execFile } from "node:child_process";
import { createHash, randomUUID } from "node:crypto";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

export const EXECUTABLE =
  process.env.KUPARI ?? join(import.meta.dirname, "../../target/debug/kupari");
/** How long a test waits for something that must happen. No test asserts speed. */
export const TIMEOUT_MS = 60_000;

export class Devnet {
  directory = "";
  /** A test file may set it before its tests start. */
  memberCount = 4;
  /** @type {{token: string, nodes: {url: string, config_file: string}[]}[]} */
  #members = [];

  async start() {
    this.directory = await mkdtemp(join(tmpdir(), "kupari-console-"));
    // With the default interval, a run that crosses a full hour gets a settlement that no test has requested.
    await this.runCommand(
      `devnet up --members ${this.memberCount} --deposit 500000000 --block-interval 500ms --settlement-interval 3650d`,
    );
    const manifest = await readFile(join(this.directory, "devnet.json"), "utf8");
    this.#members = JSON.parse(manifest).members;
  }

  async stop() {
    await this.runCommand("devnet down");
    await rm(this.directory, { recursive: true });
  }

  /**
   * Runs `kupari` on this devnet.
   * @param {string} command Split at spaces.
   * @param {string[]} values Further arguments.
   */
  runCommand(command, ...values) {
    return runKupari(...command.split(" "), ...values, "--directory", this.directory);
  }

  /** Leaves the ids of member 0's payments only at their payees, from its next start. */
  async disableReceiptBackup() {
    for (const { config_file } of this.#members[0]?.nodes ?? []) {
      const config = await readFile(config_file, "utf8");
      await writeFile(config_file, `receipt_backup_count = 0\n${config}`);
    }
  }

  /** Returns a node of a member, and that member's token. */
  getNode(replica = 0, memberIndex = 0) {
    const member = this.#members[memberIndex];
    if (!member?.nodes[replica]) {
      throw new Error("the devnet is not started");
    }
    return { ...member.nodes[replica], token: member.token };
  }

  /** @param {string} url */
  sendRequest(url, token = this.getNode().token) {
    return fetch(url, { headers: { Authorization: `Bearer ${token}` } });
  }

  /**
   * Repeats a request until its response has `status`.
   * @param {string} url
   * @param {number} status
   * @param {string} [token]
   */
  async waitForStatus(url, status, token) {
    for (const signal = AbortSignal.timeout(TIMEOUT_MS); ; await sleep(100, null, { signal })) {
      const response = await this.sendRequest(url, token);
      if (response.status === status) {
        return response;
      }
    }
  }

  /**
   * Returns a new token once each node of the first member accepts it.
   * @param {string} scope
   */
  async createToken(scope) {
    const token = randomUUID();
    const hash = createHash("sha256").update(token).digest("hex");
    for (const { url, config_file } of this.#members[0]?.nodes ?? []) {
      await runKupari(
        "token",
        "add",
        "--name",
        scope,
        "--scope",
        scope,
        "--sha256",
        hash,
        "--config",
        config_file,
      );
      await this.waitForStatus(`${url}/v1/token`, 200, token);
    }
    return token;
  }
}

/** @param {string[]} values */
export async function runKupari(...values) {
  return (await promisify(execFile)(EXECUTABLE, values)).stdout;
}

/**
 * Returns the value of the environment `variable`, or else the path of `program` on the search path.
 * @param {string} program
 * @param {string} variable
 */
export function findProgram(program, variable) {
  const paths = (process.env.PATH ?? "").split(delimiter).map((it) => join(it, program));
  const path = process.env[variable] ?? paths.find(existsSync);
  if (path === undefined) {
    throw new Error(`${program} is not on PATH; install it or set ${variable}`);
  }
  return path;
}

export const CHROMIUM_OPTIONS = ["--disable-gpu", "--disable-quic"];

export function launchBrowser() {
  const executablePath = findProgram("chromium", "CHROMIUM");
  return chromium.launch({ executablePath, args: CHROMIUM_OPTIONS });
}

/**
 * Opens the console in a new profile, or in a new tab of a given one, and submits `token`, by
 * keyboard. `violations` collects script errors, policy violations, and requests that leave the node
 * or have the token in their URL.
 * @param {import("playwright-core").Browser | import("playwright-core").BrowserContext} browser
 * @param {{url: string, token: string}} node
 */
export async function openConsole(browser, { url, token }) {
  const viewport = { width: 1280, height: 800 };
  const profile = "newContext" in browser ? await browser.newContext({ viewport }) : browser;
  const page = await profile.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  /** @type {string[]} */
  const violations = [];
  page.on("pageerror", (error) => violations.push(String(error)));
  page.on("console", (message) => {
    if (message.type() === "error" && !message.text().startsWith("Failed to load resource")) {
      violations.push(message.text());
    }
  });
  page.on("request", (request) => {
    if (new URL(request.url()).origin !== url || request.url().includes(token)) {
      violations.push(request.url());
    }
  });
  await page.goto(url);
  await page.locator("#token:focus").waitFor();
  await page.keyboard.type(`${token}\n`);
  return { page, violations };
}

/**
 * Saves a screenshot in `$SCREENSHOT_DIRECTORY`, if that is set.
 * @param {import("playwright-core").Page} page
 * @param {string} name
 */
export async function saveScreenshot(page, name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) {
    await page.screenshot({ path: join(directory, `${name}.png`), caret: "initial" });
  }
}
