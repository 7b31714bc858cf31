/** @file nginx and HAProxy on a loopback port, in front of the first member's nodes. */

/** @import { TestContext } from "node:test" */
/** @import { Devnet } from "./fixture.js" */
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, writeFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

/** @typedef {"nginx" | "haproxy"} Program */

const FILE_NAMES = { nginx: "nginx.conf", haproxy: "haproxy.cfg" };
/** The least that each program needs, with the addresses of the shipped configurations. */
const MINIMAL_CONFIGS = {
  nginx: `upstream nodes { server 10.0.0.10:7001; server 10.0.0.11:7001; server 10.0.0.12:7001; }
    server { listen 443; location / { proxy_pass http://nodes; } }`,
  haproxy: `listen nodes
    mode http
    bind :443
    balance roundrobin
    option redispatch
    server node-0 10.0.0.10:7001 check
    server node-1 10.0.0.11:7001 check
    server node-2 10.0.0.12:7001 check\n`,
};

async function findFreePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  await once(server.close(), "close");
  return port;
}

/** @param {number} port */
async function isListening(port) {
  const socket = connect(port, "127.0.0.1");
  const result = await once(socket, "connect").catch(() => null);
  socket.destroy();
  return result !== null;
}

/**
 * Starts a proxy until the end of the test, and returns its URL.
 * @param {TestContext} context
 * @param {Devnet} devnet
 * @param {Program} program
 * @param {"shipped" | "default"} settings
 */
export async function startProxy(context, devnet, program, settings) {
  const directory = await mkdtemp(join(devnet.directory, program));
  const port = await findFreePort();
  const shippedFile = join(import.meta.dirname, "../../packaging/proxies", FILE_NAMES[program]);
  let config = (
    settings === "shipped" ? await readFile(shippedFile, "utf8") : MINIMAL_CONFIGS[program]
  )
    .replace(/:?443\b/, `127.0.0.1:${port}`)
    .replace(
      /10\.0\.0\.1(\d):7001/g,
      (_, replica) => new URL(devnet.getNode(Number(replica)).url).host,
    )
    .replace(/\/etc\/kupari|\/var\/log\/nginx/g, directory);
  if (program === "nginx") {
    const paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
      (name) => `${name}_temp_path ${name};`,
    );
    config = `daemon off; master_process off; pid nginx.pid; events {}
      http { access_log off; ${paths.join(" ")}\n${config} }`;
  }
  await writeFile(join(directory, "config"), config);
  const certificateOptions =
    "req -x509 -newkey rsa:2048 -nodes -subj /CN=proxy -keyout proxy.pem -out proxy.pem";
  execFileSync("openssl", certificateOptions.split(" "), { cwd: directory, stdio: "ignore" });
  const options = { nginx: "-p . -e stderr -c config", haproxy: "-q -db -n 256 -f config" }[
    program
  ];
  const child = spawn(program, options.split(" "), { cwd: directory });
  context.after(() => child.kill("SIGKILL"));
  let log = "";
  child.stderr.on("data", (text) => {
    log += text;
  });
  await once(child, "spawn");
  while (!(await isListening(port))) {
    if (child.exitCode !== null) {
      throw new Error(`${program} exited with status ${child.exitCode}: ${log}`);
    }
    await sleep(20);
  }
  return `${settings === "shipped" ? "https" : "http"}://127.0.0.1:${port}`;
}
