"""A network that is founded and changed with the manual's commands. Every server is a child process on one loopback address."""

import http.client
import itertools
import json
import os
import pathlib
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

IS_CONTROL = "--control" in sys.argv
DEPOSIT, BOND = 1_000_000, 50_000
START_TIME = time.monotonic()


class SetupError(Exception):
    """A precondition failed, so the script has no verdict."""


def print_log(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def require_value(value, description):
    if not value:
        raise SetupError(f"precondition failed: {description}")
    return value


def wait_until(predicate, timeout, interval=0.1):
    """Returns the first truthy result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        if result := predicate():
            return result
        if time.monotonic() > deadline:
            return None
        time.sleep(interval)


def run_reproduction(reproduce_bug):
    """Exits with 1 if `reproduce_bug` returns a description, 0 if it returns None, and 2 if it raises an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        description = reproduce_bug()
    except Exception as error:
        if not isinstance(error, SetupError):
            traceback.print_exc(file=sys.stdout)
        print(f"INCONCLUSIVE: {error}")
        sys.exit(2)
    print(f"BUG: {description}" if description else "OK: the promise holds")
    sys.exit(1 if description else 0)


def set_config_value(path, key, value):
    text, line = path.read_text(), f"{key} = {json.dumps(value)}"
    text, match_count = re.subn(rf"(?m)^{key} = .*$", lambda _: line, text, count=1)
    path.write_text(text if match_count else f"{line}\n{text}")


class Server:
    def __init__(self, network, name, directory, arguments):
        self.network, self.name, self.directory, self.arguments = network, name, directory, arguments
        self.data_directory, self.log_file, self.process = directory / "data", directory / "server.log", None
        network.servers.append(self)

    def start(self):
        if not self.is_running():
            with open(self.log_file, "ab") as log:
                command = [self.network.binary, *map(str, self.arguments)]
                self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def stop(self, signal_number=signal.SIGTERM):
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.send_signal(signal.SIGCONT)
            self.process.wait()
        self.process = None

    def kill(self):
        self.stop(signal.SIGKILL)

    def wipe(self):
        self.kill()
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def read_log_tail(self, line_count=5):
        return "\n".join(self.log_file.read_text(errors="replace").splitlines()[-line_count:])


class Node(Server):
    def __init__(self, firm, replica):
        directory = firm.directory / "nodes" / f"node-{replica}"
        self.firm, self.replica, self.config_file = firm, replica, directory / "node.toml"
        super().__init__(
            firm.network, f"{firm.name}.{replica}", directory, ["node", "run", "--config", self.config_file]
        )
        self.api_port = firm.base_port + 5 + replica
        self.url = f"http://{firm.network.host}:{self.api_port}"
        for key, value in {
            "replica": replica,
            "data_directory": "data",
            "peer_listen_address": firm.get_address(replica),
            "listen_address": f"{firm.network.host}:{self.api_port}",
            "allow_private_addresses": True,
            "worker_threads": 2,
        }.items():
            set_config_value(self.config_file, key, value)

    def call_api(self, method, path, body=None, timeout=10):
        """Sends one request without retries, and returns (status, body). Status 0 means an unknown outcome."""
        headers = {"Content-Type": "application/json", "Authorization": "Bearer " + self.firm.token}
        connection = http.client.HTTPConnection(self.network.host, self.api_port, timeout=timeout)
        try:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            status, raw = response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"code": type(error).__name__}
        finally:
            connection.close()
        try:
            return status, json.loads(raw)
        except ValueError:
            return status, {"text": raw.decode(errors="replace")}

    def get_status(self):
        status, body = self.call_api("GET", "/v1/status", timeout=2)
        return body if status == 200 else {}

    def is_ready(self):
        return bool(self.get_status().get("ready"))

    def submit_payment(self, payment_id, payee, amount, wait=10, **fields):
        body = {"id": payment_id, "payee": payee, "amount_minor": str(amount), **fields}
        return self.call_api("POST", f"/v1/payments?wait={wait}s", body, wait + 5)

    def get_payment(self, payment_id):
        return self.call_api("GET", "/v1/payments/" + urllib.parse.quote(payment_id))

    def cancel_payment(self, payment_id):
        return self.call_api("POST", f"/v1/payments/{urllib.parse.quote(payment_id)}/cancel", timeout=15)

    def read_feed(self):
        """Returns every event, or None if a request fails."""
        events, cursor = [], ""
        while True:
            status, page = self.call_api("GET", f"/v1/events?limit=5000&after={cursor}")
            if status != 200:
                return None
            if not page["data"]:
                return events
            events, cursor = events + page["data"], page["next_cursor"]


class Firm:
    def __init__(self, network, name, node_count):
        self.network, self.name, self.directory = network, name, network.directory / name
        self.base_port, self.node_count = 7010 + 10 * len(network.firms), node_count
        self.key_file, self.owner_key_file, self.nodes, self.token = self.directory / "member.key", None, [], None
        self.directory.mkdir()
        network.firms[name] = self

    def get_address(self, replica):
        return f"{self.network.host}:{self.base_port + replica}"

    def list_address_options(self):
        return [it for replica in range(self.node_count) for it in ("--address", self.get_address(replica))]

    def write_nodes(self, source_directory):
        self.token = self.network.require_command(
            "member",
            "init",
            "--genesis",
            source_directory / "genesis.json",
            "--address-book",
            source_directory / "addresses.json",
            "--key-file",
            self.key_file,
            "--ledger-url",
            self.network.ledger_url,
            "--output-directory",
            self.directory / "nodes",
            "--yes",
        ).strip()
        self.nodes = [Node(self, replica) for replica in range(self.node_count)]

    def start(self):
        for node in self.nodes:
            node.start()

    def stop(self):
        for node in self.nodes:
            node.stop()

    def kill(self):
        for node in self.nodes:
            node.kill()

    def wipe(self):
        for node in self.nodes:
            node.wipe()

    def wait_until_ready(self, timeout=60):
        return wait_until(lambda: all(node.is_ready() for node in self.nodes), timeout)

    def require_ready(self, timeout=60):
        if not self.wait_until_ready(timeout):
            reasons = [node.get_status().get("waiting_on") or node.read_log_tail(2) for node in self.nodes]
            raise SetupError(f"{self.name} is not ready within {timeout} s: {reasons}")

    def run_command(self, *arguments, replica=0):
        return self.network.run_command(*arguments, "--config", self.nodes[replica].config_file, "--timeout", "20s")

    def run_owner_command(self, *arguments):
        owner_options = ["--owner-key", self.owner_key_file] if self.owner_key_file else []
        return self.run_command("member", *arguments, *owner_options)

    def require_owner_command(self, *arguments):
        result = self.run_owner_command(*arguments)
        require_value(result.returncode == 0, f"{self.name}: member {arguments}: {result.stderr.strip()}")
        return result.stdout.strip()

    def separate_owner_key(self):
        key_file = self.directory / "owner.key"
        self.require_owner_command("set-owner-key", self.network.generate_key(key_file))
        self.owner_key_file = key_file

    def rotate_keys(self):
        """Replaces the node key on the ledger and in every node's directory. The caller restarts the nodes."""
        if not self.owner_key_file:
            self.separate_owner_key()
        key_file = self.directory / f"node-{next(self.network.counter)}.key"
        self.network.generate_key(key_file)
        self.require_owner_command("rotate-keys", "--new-key-file", key_file)
        self.key_file = key_file
        for node in self.nodes:
            shutil.copy(key_file, node.directory / "member.key")

    def change_node_count(self, node_count):
        """Publishes `node_count` addresses, and copies the address book. Returns the removed nodes. Restarts nothing."""
        result = self.run_command(
            "member", "set-addresses", *map(self.get_address, range(node_count)), "--change-node-count"
        )
        require_value(result.returncode == 0, f"set-addresses: {result.stderr}")
        first = self.nodes[0]
        for node in self.nodes[1:node_count]:
            shutil.copy(first.directory / "addresses.json", node.directory / "addresses.json")
        for replica in range(len(self.nodes), node_count):
            directory = first.directory.with_name(f"node-{replica}")
            shutil.rmtree(directory, ignore_errors=True)
            shutil.copytree(first.directory, directory, ignore=shutil.ignore_patterns("data", "server.log"))
            self.nodes.append(Node(self, replica))
        removed_nodes, self.nodes, self.node_count = self.nodes[node_count:], self.nodes[:node_count], node_count
        return removed_nodes

    def pay(self, payment_id, payee, amount, timeout=30, **fields):
        """Repeats one payment on each node in turn. Returns it once it is saved, or None after `timeout` seconds."""
        nodes = itertools.cycle(self.nodes)

        def attempt_payment():
            status, body = next(nodes).submit_payment(payment_id, payee, amount, wait=2, **fields)
            return status == 201 and body

        return wait_until(attempt_payment, timeout)

    def require_payment(self, payment_id, payee, amount, **fields):
        return require_value(self.pay(payment_id, payee, amount, **fields), f"{self.name} pays {payment_id}")

    def list_events(self, event_type):
        events = wait_until(lambda: next((it for node in self.nodes if (it := node.read_feed())), None), 5) or []
        return [event["data"] for event in events if event["type"] == event_type]

    def list_received_ids(self):
        return [payment["id"] for payment in self.list_events("payment.received")]


class Network:
    """A context manager. `node_counts` has the number of nodes of each founder, which are named m0, m1 and so on."""

    def __init__(self, node_counts=(1, 1, 1, 1), block_ms=500, closing_window="60s", settlement_interval="9999h"):
        self.binary = os.path.abspath(os.environ["KUPARI_BINARY"])
        self.host = "127.%d.%d.%d" % (
            random.SystemRandom().randint(100, 250),
            os.getpid() >> 8 & 255,
            os.getpid() % 254 + 1,
        )
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="kupari-founded-"))
        self.servers, self.firms, self.counter, self.node_counts = [], {}, itertools.count(), node_counts
        self.ledger_url, self.public_directory = f"http://{self.host}:7000", self.directory / "public"
        self.genesis_file, self.issuer_key_file = self.public_directory / "genesis.json", self.directory / "ledger.key"
        self.assemble_options = [
            "--block-interval",
            f"{block_ms}ms",
            "--challenge-window",
            f"{4 * block_ms}ms",
            "--closing-window",
            closing_window,
            "--settlement-interval",
            settlement_interval,
        ]

    def __enter__(self):
        try:
            self.found_network()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for server in self.servers:
            server.kill()
        if not os.environ.get("KUPARI_KEEP_DIRECTORY"):
            shutil.rmtree(self.directory, ignore_errors=True)

    def __getitem__(self, index):
        return list(self.firms.values())[index]

    def run_command(self, *arguments):
        command = [self.binary, *map(str, arguments)]
        return subprocess.run(
            command, capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=120, check=False
        )

    def require_command(self, *arguments):
        result = self.run_command(*arguments)
        require_value(result.returncode == 0, f"{arguments[:2]}: {result.stderr.strip()}")
        return result.stdout

    def generate_key(self, key_file):
        return self.require_command("keys", "generate", "--key-file", key_file).strip()

    def found_network(self):
        ledger_key = self.generate_key(self.issuer_key_file)
        for index, node_count in enumerate(self.node_counts):
            firm = Firm(self, f"m{index}", node_count)
            self.require_command(
                "genesis",
                "register",
                "--network",
                "freight",
                "--member",
                firm.name,
                "--key-file",
                firm.key_file,
                "--create-key",
                *firm.list_address_options(),
                "--deposit",
                DEPOSIT,
                "--bond",
                BOND,
                "--output",
                firm.directory / "record.json",
            )
        self.require_command(
            "genesis",
            "assemble",
            "--network",
            "freight",
            "--ledger-key",
            ledger_key,
            "--min-bond",
            BOND,
            *self.assemble_options,
            "--output-directory",
            self.public_directory,
            *[firm.directory / "record.json" for firm in self.firms.values()],
        )
        self.require_command(
            "genesis", "confirm", "--genesis", self.genesis_file, "--key-file", self.issuer_key_file, "--yes"
        )
        identity = (
            f'genesis_file = "{self.genesis_file}"\nkey_file = "{self.issuer_key_file}"\ndata_directory = "data"\n'
        )
        for name, command, settings in [
            ("mirror", "mirror", f'mirror_listen_address = "{self.host}:7001"\n'),
            ("ledger", "run", f'listen_address = "{self.host}:7000"\nmirror_address = "{self.host}:7001"\n'),
        ]:
            directory = self.directory / name
            directory.mkdir()
            (directory / "config.toml").write_text(identity + settings)
            setattr(
                self, name, Server(self, name, directory, ["ledger", command, "--config", directory / "config.toml"])
            )
        for firm in self.firms.values():
            firm.write_nodes(self.public_directory)
        for server in self.servers:
            server.start()
        for firm in self.firms.values():
            firm.require_ready(90)

    def list_issuer_options(self):
        return [
            "--genesis",
            self.genesis_file,
            "--key-file",
            self.issuer_key_file,
            "--ledger-url",
            self.ledger_url,
            "--timeout",
            "20s",
        ]

    def get_accounts(self):
        """Returns the output of `kupari ledger accounts`, with `data` keyed by name."""
        accounts = json.loads(self.require_command("ledger", "accounts", "--json", *self.list_issuer_options()))
        return {**accounts, "data": {account["name"]: account for account in accounts["data"]}}

    def get_account(self, firm):
        return self.get_accounts()["data"][firm.name]

    def get_member_status(self, firm=None):
        result = (firm or self[0]).run_command("member", "status", "--json")
        require_value(result.returncode == 0, f"member status: {result.stderr}")
        return json.loads(result.stdout)

    def wait_for_committee(self, names, firm=None, timeout=60):
        """Waits until the committee is `names` and no handover runs or waits."""

        def is_final():
            status = self.get_member_status(firm)
            return set(status["committee"]["members"]) == set(names) and not status["next_committee"]

        return wait_until(is_final, timeout, 0.3)

    def cast_votes(self, voters, *arguments):
        with ThreadPoolExecutor(len(voters)) as executor:
            return list(executor.map(lambda voter: voter.require_owner_command(*arguments), voters))

    def admit_firm(self, name, voters, node_count=1):
        """Follows docs/membership.md, "Joining". Returns the firm, whose nodes are not started."""
        firm = Firm(self, name, node_count)
        self.generate_key(firm.key_file)
        for file_name in ("genesis.json", "addresses.json"):
            shutil.copy(self.public_directory / file_name, firm.directory)
        genesis_file, application = firm.directory / "genesis.json", firm.directory / "application.json"
        self.require_command(
            "member",
            "apply",
            "--genesis",
            genesis_file,
            "--member",
            name,
            "--key-file",
            firm.key_file,
            *firm.list_address_options(),
            "--deposit",
            DEPOSIT,
            "--bond",
            BOND,
            "--output",
            application,
        )
        self.require_command("member", "confirm", application, *self.list_issuer_options(), "--yes")
        self.cast_votes(voters, "approve", name)
        self.require_command(
            "member",
            "join",
            "--genesis",
            genesis_file,
            "--key-file",
            firm.key_file,
            "--address-book",
            firm.directory / "addresses.json",
            "--ledger-url",
            self.ledger_url,
            "--timeout",
            "20s",
        )
        firm.write_nodes(firm.directory)
        return firm

    def create_backup(self, node):
        directory = self.directory / f"backup-{next(self.counter)}"
        options = [] if node.is_running() else ["--allow-incomplete"]
        self.require_command("backup", "--config", node.config_file, "--output-directory", directory, *options)
        return directory

    def restore_node(self, node, backup_directory):
        node.stop()
        return self.run_command(
            "restore", "--config", node.config_file, "--backup-directory", backup_directory, "--replace"
        )
