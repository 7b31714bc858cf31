/** @file The API behind real proxies, with Chromium's own EventSource as the stream's client. */

/** @import { TestContext } from "node:test" */
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { runKupari, TIMEOUT_MS } from "./fixture.js";
import { startProxy } from "./proxy.js";
import { browser, devnet } from "./steps.js";

/**
 * Opens an EventSource, and returns a function that waits until it has received exactly `ids`.
 * @param {TestContext} context
 * @param {string} url
 * @param {string} token
 */
async function openStream(context, url, token) {
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  context.after(() => page.close());
  await page.goto(`${url}/livez`);
  const state = await page.evaluateHandle(async (token) => {
    const source = new EventSource(`/v1/events/stream?after=latest&access_token=${token}`);
    /** @type {string[]} */
    const ids = [];
    source.addEventListener("payment.received", ({ data }) => ids.push(JSON.parse(data).data.id));
    await new Promise((onopen, onerror) => Object.assign(source, { onopen, onerror }));
    return { source, ids };
  }, token);
  /** @param {string[]} expectedIds */
  return async (expectedIds) => {
    await page.waitForFunction(
      ({ state, count }) =>
        state.ids.length >= count || state.source.readyState === EventSource.CLOSED,
      { state, count: expectedIds.length },
      { timeout: TIMEOUT_MS, polling: 100 },
    );
    assert.deepEqual(await state.evaluate(({ ids }) => ids), expectedIds, url);
  };
}

test("an EventSource survives failures behind each proxy", async (context) => {
  const token = await devnet.createToken("read");
  /** @param {"shipped" | "default"} settings */
  const openStreams = async (settings) => [
    await openStream(context, await startProxy(context, devnet, "nginx", settings), token),
    await openStream(context, await startProxy(context, devnet, "haproxy", settings), token),
  ];
  const shippedStreams = await openStreams("shipped");
  const allStreams = [...shippedStreams, ...(await openStreams("default"))];
  /** @type {string[]} */
  const ids = [];
  /** @param {typeof allStreams} streams */
  const assertDelivery = async (streams) => {
    const id = `event-${ids.length}`;
    ids.push(id);
    await devnet.runCommand("pay --member 1 --payee member-0 --amount 1 --id", id);
    await Promise.all(streams.map((waitForIds) => waitForIds(ids)));
  };
  await assertDelivery(allStreams);
  const { node } = await (await devnet.sendRequest(`${devnet.getNode().url}/v1/status`)).json();
  await devnet.runCommand(`devnet kill --node 0.${node.leader}`);
  await assertDelivery(allStreams);
  // Only the shipped configurations keep the proxy's own error from closing the stream.
  await devnet.runCommand("devnet kill --node 0");
  await sleep(4000);
  await devnet.runCommand("devnet up");
  await assertDelivery(shippedStreams);
});

test("behind default nginx, a large run is paid and its export has a length", async (context) => {
  const url = await startProxy(context, devnet, "nginx", "default");
  const runFile = join(devnet.directory, "run.csv");
  const tokenFile = join(devnet.directory, "token");
  // Their JSON exceeds nginx's limit of 1 MiB per request.
  const rows = Array.from(
    { length: 3000 },
    (_, index) => `${`r${index}`.padEnd(200, "-")},member-1,1.00,${"x".repeat(140)}\n`,
  );
  await writeFile(runFile, `id,payee,amount,memo\n${rows.join("")}`);
  await writeFile(tokenFile, devnet.getNode().token);
  await runKupari("pay", "--yes", "--file", runFile, "--url", url, "--token-file", tokenFile);
  await devnet.runCommand("settle --member 0");
  for (const format of ["csv", "json", "camt053"]) {
    const response = await devnet.waitForStatus(`${url}/v1/statements/1?format=${format}`, 200);
    assert.equal(response.headers.get("Content-Length"), String((await response.blob()).size));
  }
});

test("without a quorum, the shipped health check keeps the API available", async (context) => {
  await devnet.runCommand("pay --member 0 --payee member-1 --amount 99999999 --id large --wait 0s");
  await devnet.runCommand("devnet kill --node 1 --node 2");
  const url = await startProxy(context, devnet, "haproxy", "shipped");
  await devnet.waitForStatus(`${devnet.getNode().url}/readyz`, 503);
  for (const replica of [0, 1, 2]) {
    await devnet.waitForStatus(`${devnet.getNode(replica).url}/readyz?scope=node`, 200);
  }
  const extraHTTPHeaders = { Authorization: `Bearer ${devnet.getNode().token}` };
  const { request } = await browser.newContext({ ignoreHTTPSErrors: true, extraHTTPHeaders });
  // Two failed checks, one second apart, would take a node out.
  await sleep(3000);
  const response = await request.post(`${url}/v1/payments/large/cancel`);
  // The cancellation takes effect, but the node confirms it only once a quorum has stored it.
  assert.equal((await response.json()).code, "not_ready");
  const getPayment = async () => (await request.get(`${url}/v1/payments/large`)).json();
  assert.equal((await getPayment()).code, "not_ready");
  assert.equal((await request.get(`${url}/v1/balance`)).status(), 200);
  await devnet.runCommand("devnet restart --node 1 --node 2");
  const deadlineMs = Date.now() + 60_000;
  while ((await getPayment()).code === "not_ready" && Date.now() < deadlineMs) {
    await sleep(100);
  }
  assert.equal((await getPayment()).status, "cancelled");
});
