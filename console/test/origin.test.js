/** @file Consoles that share an origin, and so the browser's storage, stay separate. */

/** @import { TestContext } from "node:test" */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request as sendRequest } from "node:http";
import { test } from "node:test";
import { Devnet, openConsole } from "./fixture.js";
import { browser, devnet, enterPayment, findPayButton } from "./steps.js";

/**
 * Starts a reverse proxy on a loopback port until the end of the test, and returns its URL.
 * @param {TestContext} context
 * @param {(path: string) => string} getUpstreamUrl
 */
async function startRouter(context, getUpstreamUrl) {
  const server = createServer((request, response) => {
    const { method, headers, url = "" } = request;
    const upstream = sendRequest(getUpstreamUrl(url), { method, headers, agent: false }, (reply) =>
      reply.pipe(response.writeHead(reply.statusCode ?? 502, reply.headers)),
    );
    request.pipe(upstream).on("error", () => response.destroy());
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
}

test("a token is not sent to another member below the same origin", async (context) => {
  const url = await startRouter(
    context,
    (path) => devnet.getNode(0, path.startsWith("/1/") ? 1 : 0).url + path.replace(/^\/\d/, ""),
  );
  const { page } = await openConsole(browser, { url: `${url}/0/`, token: devnet.getNode().token });
  context.after(() => page.close());
  await page.getByText("Ready to pay").waitFor();
  /** @type {string[]} */
  const requestUrls = [];
  page.on("request", (request) => requestUrls.push(request.url()));
  await page.goto(`${url}/1/`);
  await page.locator("#token:focus").waitFor();
  assert.deepEqual(
    requestUrls.filter((it) => it.includes("/1/v1/")),
    [],
  );
  await page.keyboard.type(`${devnet.getNode(0, 1).token}\n`);
  await page.locator("#member-name").getByText("member-1").waitFor();
  await page.goto(`${url}/0/`);
  await page.locator("#member-name").getByText("member-0").waitFor();
});

test("an unanswered payment is not offered to another network's member of the same name", async (context) => {
  const otherDevnet = new Devnet();
  await otherDevnet.start();
  context.after(() => otherDevnet.stop());
  let node = devnet.getNode();
  const url = await startRouter(context, (path) => node.url + path);
  const { page } = await openConsole(browser, { url, token: node.token });
  context.after(() => page.context().close());
  await page.route(/payments\?wait/, (route) => route.abort());
  await enterPayment(page, { amount: "1" });
  await findPayButton(page).click();
  await page.getByText("may have been made").waitFor();
  await page.close();
  for (const current of [otherDevnet, devnet]) {
    node = current.getNode();
    const { page: tab } = await openConsole(page.context(), { url, token: node.token });
    await tab.getByRole("link", { name: "New payment" }).click();
    await tab.locator("#pay-page").waitFor();
    assert.equal(await tab.getByText("may have been made").isVisible(), current === devnet);
    await tab.close();
  }
});
