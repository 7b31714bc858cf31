"""A devnet whose processes the script owns, with a recorded workload, a checker and a TCP proxy."""

import collections
import contextlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import uuid

from support.devnet import BINARY, Client, Devnet, build_payment

START_TIME = time.time()


def print_log(*values):
    print(f"{time.time() - START_TIME:6.1f}", *values, flush=True)


def wait_until(predicate, timeout, interval=0.05):
    """Returns the seconds until predicate was true, or None after timeout."""
    start = time.time()
    while time.time() - start < timeout:
        with contextlib.suppress(KeyError, TypeError, IndexError):
            if predicate():
                return max(0.01, round(time.time() - start, 2))
        time.sleep(interval)


class Network(Devnet):
    def __init__(self, directory):
        super().__init__(directory)
        self.processes = {}

    def get_entry(self, key):
        return self.manifest[key] if isinstance(key, str) else self.manifest["members"][key[0]]["nodes"][key[1]]

    def list_nodes(self, member=None):
        return [
            (entry["index"], replica)
            for entry in self.manifest["members"]
            for replica in range(len(entry["nodes"]))
            if member in (None, entry["index"])
        ]

    def set_option(self, key, name, value):
        path = self.get_entry(key)["config_file"]
        text = re.sub(rf"(?m)^{name} = .*\n", "", open(path).read())
        open(path, "w").write(f"{name} = {json.dumps(value)}\n" + text)

    def start_process(self, key, environment=None, prefix=()):
        entry = self.get_entry(key)
        command = {"ledger": ["ledger", "run"], "ledger_mirror": ["ledger", "mirror"]}.get(key, ["node", "run"])
        if key == "ledger" and "ledger_mirror" not in self.processes:
            self.start_process("ledger_mirror")
        with open(entry["log_file"], "a") as log:
            self.processes[key] = subprocess.Popen(
                [*prefix, BINARY, *command, "--config", entry["config_file"]],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={**os.environ, **(environment or {})},
            )

    def kill_process(self, key):
        self.processes[key].kill()
        self.processes[key].wait()

    def start_all(self):
        for key in ["ledger", *self.list_nodes()]:
            if key not in self.processes:
                self.start_process(key)
        for key in self.list_nodes():
            assert self.wait_until_ready(*key, timeout=90) is not None, f"node {key} is not ready after 90 s"

    def get_json(self, key, path, timeout=5):
        client = (
            Client(self.manifest["ledger"]["url"], "", timeout)
            if key == "ledger"
            else self.create_client(*key, timeout)
        )
        return client.send_request("GET", path)[1]

    def find_leader(self, member):
        return next(
            (
                key[1]
                for key in self.list_nodes(member)
                if (self.get_json(key, "/v1/status").get("node") or {}).get("leading")
            ),
            None,
        )

    def get_accounts(self):
        return self.get_json("ledger", "/v1/accounts")

    def get_health(self, key):
        status = self.get_json(key, "/v1/status")
        return {name: status.get(name) for name in ("ready", "waiting_on", "warnings")}

    def read_log_tail(self, key, line_count=3):
        return [line[:330] for line in open(self.get_entry(key)["log_file"]).read().splitlines()[-line_count:]]


@contextlib.contextmanager
def create_network(*options, member_count=4):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    parent = tempfile.mkdtemp(prefix="kupari-stress-")
    network = Network(parent + "/net")
    try:
        result = network.run_command("create", "--members", member_count, *options)
        assert result.returncode == 0, result.stderr
        network.manifest = network.read_manifest()
        network.deposits = [
            int(member["deposit_minor"]) for member in json.load(open(network.directory + "/genesis.json"))["members"]
        ]
        yield network
    finally:
        for key in network.processes:
            network.kill_process(key)
        network.run_command("down")
        shutil.rmtree(parent, ignore_errors=True)


class Workload:
    """One thread per member sends bulk payments and withdrawals, and repeats each request until all rows are saved."""

    def __init__(self, network, members, row_count=20, interval=0.05, payees=None):
        self.network, self.is_stopped, self.saved, self.max_latency = network, False, [], collections.Counter()
        self.threads = [
            threading.Thread(
                target=self.send_payments, args=(member, payees or members, row_count, interval), daemon=True
            )
            for member in members
        ]
        for thread in self.threads:
            thread.start()

    def send_payments(self, member, payees, row_count, interval):
        clients, index = [self.network.create_client(*key, 8) for key in self.network.list_nodes(member)], 0
        names = [f"member-{payee}" for payee in payees if payee != member] * 5 + ["ledger"]
        while not self.is_stopped:
            rows = [
                {"id": uuid.uuid4().hex, "payee": random.choice(names), "amount_minor": str(random.randint(1, 200000))}
                for _ in range(row_count)
            ]
            start = time.time()
            while True:
                status, body = clients[index].send_request("POST", "/v1/payments/bulk?wait=5s", rows)
                if 200 <= status < 300 and all(row.get("status") in ("saved", "settled") for row in body["data"]):
                    break
                index = (index + 1) % len(clients)
                time.sleep(0.05)
            self.saved.extend((member, row["payee"], int(row["amount_minor"]), row["id"]) for row in rows)
            self.max_latency[member] = max(self.max_latency[member], round(time.time() - start, 2))
            time.sleep(interval)

    def take_max_latency(self):
        result, self.max_latency = dict(sorted(self.max_latency.items())), collections.Counter()
        return result

    def stop_threads(self):
        self.is_stopped = True
        for thread in self.threads:
            thread.join(30)


def check_balances(network, saved, timeout=30):
    """Compares the ledger's and the members' balances with the script's record."""
    expected, withdrawn = list(network.deposits), [0] * len(network.deposits)
    for payer, payee, amount, _ in saved:
        expected[payer] -= amount
        if payee == "ledger":
            withdrawn[payer] += amount
        else:
            expected[int(payee[7:])] += amount

    def get_differences():
        accounts = network.get_accounts()["data"]
        return [
            (
                int(account["settled_minor"]) - expected[index],
                int(account["withdrawn_minor"]) - withdrawn[index],
                int(account["deposited_minor"]) - network.deposits[index],
                int(network.get_json((index, 0), "/v1/balance").get("saved_minor", -1)) - expected[index],
                account["status"] != "active",
            )
            for index, account in enumerate(accounts)
        ]

    duration = wait_until(lambda: not any(map(any, get_differences())), timeout, 0.2)
    print_log(
        f"balances of {len(saved)} payments:",
        f"exact after {duration} s"
        if duration
        else f"DIFFERENT (settled, withdrawn, deposited, saved, inactive) {get_differences()}",
    )
    return duration is not None


def list_statements(network, member):
    statements, query = [], ""
    while True:
        page = network.get_json((member, 0), "/v1/statements?limit=100" + query, 60)
        statements += page["data"]
        if not page["next_cursor"]:
            return statements[::-1]
        query = "&cursor=" + page["next_cursor"]


def check_statements(network, saved, member):
    """Checks that the member's statements contain each recorded payment exactly once."""
    start, statements, client = time.time(), list_statements(network, member), network.create_client(member)
    expected = collections.Counter(
        (row[3], row[2]) for row in saved if row[0] == member or row[1] == f"member-{member}"
    )
    actual, types = collections.Counter(), collections.Counter()
    for statement in statements:
        status, body = client.send_request("GET", f"/v1/statements/{statement['number']}")
        if status != 200:
            types[f"{status} {body.get('detail')}"[:100]] += 1
            continue
        for entry in body["entries"]:
            types[entry["type"]] += 1
            if entry["type"] in ("payment", "withdrawal"):
                actual[entry["id"], abs(int(entry["amount_minor"]))] += 1
    is_continuous = all(
        left["closing_minor"] == right["opening_minor"] for left, right in itertools.pairwise(statements)
    )
    print_log(
        f"member {member}: {len(statements)} statements in {time.time() - start:.1f} s, continuous={is_continuous} missing={sum((expected - actual).values())} extra={sum((actual - expected).values())} {dict(types)}"
    )
    return is_continuous and actual == expected


class Proxy:
    """A loopback TCP proxy. mode is forward, close, discard, truncate or bad_gateway."""

    def __init__(self, target_url):
        self.target_port, self.mode, self.delay, self.request_filter = (
            int(target_url.rsplit(":", 1)[1]),
            "forward",
            0,
            None,
        )
        self.discard_opened_before = 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.copy_bytes, args=(source, destination, source is server), daemon=True
                ).start()

    def copy_bytes(self, source, destination, is_response):
        opened_at = time.time()
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and self.mode != "close":
                if self.mode == "discard" or opened_at < self.discard_opened_before:
                    continue
                if not is_response and self.request_filter and (response := self.request_filter(data)):
                    source.sendall(response)
                    time.sleep(0.05)
                    break
                if is_response:
                    time.sleep(self.delay)
                    if self.mode == "truncate" and random.random() < 0.5:
                        destination.sendall(data[: random.randrange(len(data))])
                        break
                    if self.mode == "bad_gateway":
                        destination.sendall(build_response("502 Bad Gateway"))
                        break
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
        source.close()


def build_response(status_line):
    return f"HTTP/1.1 {status_line}\r\nContent-Type: text/html\r\nConnection: close\r\nContent-Length: {len(status_line)}\r\n\r\n{status_line}".encode()


def create_link_proxies(network):
    """Gives each node its own address book, so that each (dialer, listener) pair has one Proxy."""
    addresses, proxies = json.load(open(network.directory + "/addresses.json")), {}
    for dialer in network.list_nodes():
        book = {name: [] for name in addresses}
        for listener in network.list_nodes():
            name = f"member-{listener[0]}"
            proxies[dialer, listener] = Proxy(addresses[name][listener[1]])
            book[name].append(proxies[dialer, listener].url.removeprefix("http://"))
        path = f"{network.directory}/addresses-{dialer[0]}-{dialer[1]}.json"
        with open(path, "w") as file:
            json.dump(book, file)
        network.set_option(dialer, "address_book_file", path)
    return proxies


def measure_finality(network, payer, payee, timeout, amount=1):
    """Returns the seconds until one payment is saved through any node of payer, or None after timeout."""
    payment = build_payment(payee, amount)
    return wait_until(
        lambda: any(
            network.create_client(*key, 3).send_request("POST", "/v1/payments?wait=1s", payment)[0] == 201
            for key in network.list_nodes(payer)
        ),
        timeout,
    )
