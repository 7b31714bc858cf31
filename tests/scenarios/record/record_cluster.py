"""Process control, link proxies and membership commands for one Kupari network on a private loopback address."""

import collections
import concurrent.futures
import contextlib
import hashlib
import http.client
import itertools
import json
import multiprocessing
import os
import pathlib
import random
import resource
import secrets
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback

Response = collections.namedtuple("Response", "status body raw headers start end")
MAX_JOINER_COUNT = 3
BOND = 10**8
SLOW_BYTES, SLOW_INTERVAL = 16384, 0.05
FAKETIME_LIBRARY = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"


class SetupError(Exception):
    """A precondition failed, so the run has no verdict."""


def require_value(value, description):
    if not value:
        raise SetupError(f"precondition failed: {description}")
    return value


def wait_until(predicate, timeout, interval=0.1):
    """Returns the first truthy result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            return None
        time.sleep(interval)
    return result


def format_time(timestamp):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(timestamp)) + ".%03dZ" % (timestamp % 1 * 1000)


def print_log(*values):
    print(format_time(time.time())[11:-1], *values, flush=True)


def iter_free_ports(host):
    """Yields ports that no other process listens on, for `host` or for all addresses."""
    for port in range(6100, 10000):
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind((host, port))
            probe.close()
            yield port


def run_proxies(pipe, host, routes):
    """Forwards TCP for `routes`, a map from (dialer, listener) to (proxy port, listener port).

    Commands on `pipe` are ("rules", {(source, destination): "hold" | "reset" | "slow"}) and ("listen", (listener, is_listening)).
    A slow direction passes at most SLOW_BYTES every SLOW_INTERVAL seconds.
    """
    poller, listeners, ends, rules, listening = select.epoll(), {}, {}, {}, set()
    for route, (port, _) in routes.items():
        listener = socket.socket()
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind((host, port))
        listener.setblocking(False)
        listeners[listener.fileno()] = (listener, route)
    pipe.send(None)
    poller.register(pipe.fileno(), select.EPOLLIN)

    class End:
        def __init__(self, connection, direction):
            self.connection, self.direction, self.output, self.mask = connection, direction, b"", 0
            self.has_credit = False
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            ends[connection.fileno()] = self

        def update_mask(self):
            can_read = not self.other.output and (
                self.direction not in rules or self.has_credit and rules[self.direction] == "slow"
            )
            mask = select.EPOLLIN * can_read | select.EPOLLOUT * bool(self.output)
            if mask != self.mask:
                if not mask:
                    poller.unregister(self.connection)
                else:
                    (poller.modify if self.mask else poller.register)(self.connection, mask)
                self.mask = mask

        def flush_output(self):
            try:
                self.output = self.output[self.connection.send(self.output) :]
            except BlockingIOError:
                pass
            except OSError:
                self.output = b""

        def close_pair(self):
            for end in (self, self.other):
                ends.pop(end.connection.fileno(), None)
                end.connection.close()

    parent_id, credit_time = os.getppid(), 0
    while os.getppid() == parent_id:
        if time.monotonic() > credit_time:
            credit_time = time.monotonic() + SLOW_INTERVAL
            for end in ends.values():
                if not end.has_credit:
                    end.has_credit = True
                    end.update_mask()
        for descriptor, _ in poller.poll(SLOW_INTERVAL / 2):
            if descriptor == pipe.fileno():
                command, value = pipe.recv()
                if command == "rules":
                    rules = value
                    for end in list(ends.values()):
                        if rules.get(end.direction) == "reset":
                            end.close_pair()
                    for end in ends.values():
                        end.update_mask()
                else:
                    for listener, route in listeners.values():
                        if route[1] == value[0] and value[1] != (route in listening):
                            listening ^= {route}
                            if value[1]:
                                listener.listen(128)
                                poller.register(listener, select.EPOLLIN)
                            else:
                                poller.unregister(listener)
                                listener.shutdown(socket.SHUT_RD)
                pipe.send(None)
                break
            if descriptor in listeners:
                listener, route = listeners[descriptor]
                try:
                    client = listener.accept()[0]
                except OSError:
                    continue
                try:
                    if "reset" in (rules.get(route), rules.get(route[::-1])):
                        raise ConnectionResetError
                    server = socket.create_connection((host, routes[route][1]), 0.05)
                except OSError:
                    client.close()
                    continue
                left, right = End(client, route), End(server, route[::-1])
                left.other, right.other = right, left
                left.update_mask(), right.update_mask()
            elif end := ends.get(descriptor):
                if end.output:
                    end.flush_output()
                if end.mask & select.EPOLLIN:
                    try:
                        end.has_credit = end.direction not in rules
                        data = end.connection.recv(1 << 18 if end.has_credit else SLOW_BYTES)
                    except BlockingIOError:
                        data = None
                    except OSError:
                        data = b""
                    if data == b"":
                        end.close_pair()
                        continue
                    if data:
                        end.other.output += data
                        end.other.flush_output()
                end.update_mask(), end.other.update_mask()


def run_reproduction(reproduce_bug):
    """Exits with 1 if `reproduce_bug` returns a description, with 0 if it returns None, and with 2 if it raises."""
    try:
        description = reproduce_bug("--control" in sys.argv)
    except Exception as error:
        if not isinstance(error, SetupError):
            traceback.print_exc(file=sys.stdout)
        print(f"INCONCLUSIVE: {error}")
        sys.exit(2)
    print(f"BUG: {description}" if description else "OK: the promise holds")
    sys.exit(1 if description else 0)


class Server:
    """One process: a node, or the ledger or its mirror if `member` is None."""

    def __init__(self, cluster, name, command, member=None, replica=None):
        self.cluster, self.name, self.command, self.member, self.replica = cluster, name, command, member, replica
        self.directory = cluster.root_directory / name
        self.directory.mkdir()
        shutil.copy(cluster.genesis_file, self.directory)
        self.config_file, self.data_directory = str(self.directory / "config.toml"), self.directory / "data"
        self.log_file = self.directory / "server.log"
        self.port, self.peer_port = next(cluster.ports), next(cluster.ports)
        self.process, self.is_paused, self.is_terminating, self.is_held = None, False, False, False
        self.lock, self.idle_connections, self.unexpected_exits = threading.RLock(), collections.deque(), []
        self.token, self.environment = None, {}

    def start(self):
        with self.lock:
            if self.process and self.process.poll() is not None:
                self.kill()
            if self.process or self.is_held or self.cluster.is_closed:
                return
            with open(self.log_file, "ab") as log:
                command = [self.cluster.binary, *self.command, "--config", self.config_file]
                self.process = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=os.environ | self.environment
                )
            self.cluster.send_command("listen", (self.name, True))

    def send_signal(self, signal_number):
        if process := self.process:
            process.send_signal(signal_number)

    def kill(self):
        with self.lock:
            if self.process:
                self.process.kill()
                self.cluster.send_command("listen", (self.name, False))
                if self.process.wait() not in [-signal.SIGKILL] + [0, -signal.SIGTERM] * self.is_terminating:
                    last_lines = self.log_file.read_text(errors="replace").splitlines()[-2:]
                    self.unexpected_exits.append((self.process.returncode, format_time(time.time()), last_lines))
            self.process, self.is_paused, self.is_terminating = None, False, False
            self.idle_connections.clear()

    def pause(self):
        self.is_paused = self.process is not None
        self.send_signal(signal.SIGSTOP)

    def resume(self):
        self.is_paused = False
        self.send_signal(signal.SIGCONT)

    def replace_disk(self, source_directory=None):
        """Kills the process, and replaces its data with a plain copy of `source_directory`, or with nothing."""
        with self.lock:
            self.kill()
            shutil.rmtree(self.data_directory, ignore_errors=True)
            if (self.directory / "archive").exists() and random.random() < 0.5:
                shutil.rmtree(self.directory / "archive"), (self.directory / "archive").mkdir()
            if source_directory:
                shutil.copytree(source_directory, self.data_directory)

    def call_api(self, method, path, body=None, timeout=10.0, token=None):
        """Sends one request without retries. Status 0 means that the outcome is unknown."""
        headers = {"Content-Type": "application/json"}
        if token or self.token:
            headers["Authorization"] = "Bearer " + (token or self.token)
        try:
            connection = self.idle_connections.pop()
        except IndexError:
            connection = http.client.HTTPConnection(self.cluster.host, self.port)
        if time.monotonic() - getattr(connection, "last_used", 0) > 20:
            connection.close()
        start = time.time()
        try:
            connection.timeout = timeout
            if connection.sock:
                connection.sock.settimeout(timeout)
            connection.request(method, path, None if body is None else json.dumps(body).encode(), headers)
            response = connection.getresponse()
            raw = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return Response(0, {"code": type(error).__name__}, b"", {}, start, time.time())
        end = time.time()
        connection.last_used = time.monotonic()
        self.idle_connections.append(connection)
        try:
            parsed = json.loads(raw) if raw else {}
        except ValueError:
            parsed = {"code": "not_json"}
        return Response(response.status, parsed, raw, response.headers, start, end)

    def get_status(self):
        response = self.call_api("GET", "/v1/status", timeout=2) if self.process and not self.is_paused else None
        return response.body if response and response.status == 200 else {}

    def is_node_ready(self):
        return bool(self.process) and self.call_api("GET", "/readyz?scope=node", timeout=2).status == 200

    def is_ready(self):
        return bool(self.process) and self.call_api("GET", "/readyz", timeout=2).status == 200

    def read_feed(self):
        """Returns every event, or None if a request fails."""
        events, cursor = [], ""
        while (response := self.call_api("GET", f"/v1/events?limit=5000&after={cursor}", timeout=20)).status == 200:
            if not response.body["data"]:
                return events
            events += response.body["data"]
            cursor = response.body["next_cursor"]
        return None


class Cluster:
    """A context manager. Every server is a child process with its own genesis file, key file and address book."""

    def __init__(self, deposits, replica_counts, options=(), output_directory=None, has_proxies=True, settings=""):
        """`deposits` has one opening deposit per founder. `replica_counts` also covers the firms that may join."""
        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        self.binary, self.output_directory = os.path.abspath(os.environ["KUPARI_BINARY"]), output_directory
        self.root_directory = pathlib.Path(tempfile.mkdtemp(prefix="kupari-record-"))
        self.host = "127.%d.%d.%d" % tuple(random.SystemRandom().randint(2, 250) for _ in range(3))
        self.ports, self.counter, self.is_closed = iter_free_ports(self.host), itertools.count(), False
        self.founder_count, self.has_proxies, self.pipe_lock = len(deposits), has_proxies, threading.Lock()
        self.owner_keys, self.proxy_process, self.settings, self.has_archives = {}, None, settings, False
        net, deposit_file = self.root_directory / "net", self.root_directory / "deposits.csv"
        deposit_file.write_text("member,deposit\n" + "".join(f"{i},{it}\n" for i, it in enumerate(deposits)))
        arguments = ["--directory", net, "--members", len(deposits), "--deposits", deposit_file, *options]
        self.require_command("devnet", "create", *arguments)
        self.genesis_file, self.issuer_key_file = net / "genesis.json", net / "ledger" / "ledger.key"
        self.ledger = Server(self, "ledger", ["ledger", "run"])
        self.mirror = Server(self, "mirror", ["ledger", "mirror"])
        self.mirror.peer_port, self.ledger.peer_port = self.mirror.port, self.ledger.port
        self.ledger_url = f"http://{self.host}:{self.ledger.port}"
        self.firms = [
            [Server(self, f"{member}.{replica}", ["node", "run"], member, replica) for replica in range(count)]
            for member, count in enumerate(replica_counts)
        ]
        self.members = self.firms[: len(deposits)]
        all_nodes = list(itertools.chain(*self.firms))
        links = [(dialer, node) for dialer in all_nodes for node in all_nodes + [self.ledger]] + [
            (self.ledger, self.mirror)
        ]
        self.routes = {}
        for dialer, listener in links:
            self.routes.setdefault(self.get_route(dialer, listener), (next(self.ports), listener.peer_port))
        identity = f'genesis_file = "genesis.json"\nkey_file = "{self.issuer_key_file}"\ndata_directory = "data"\n'
        pathlib.Path(self.mirror.config_file).write_text(
            f'{identity}mirror_listen_address = "{self.host}:{self.mirror.port}"\n'
        )
        pathlib.Path(self.ledger.config_file).write_text(
            f'{identity}listen_address = "{self.host}:{self.ledger.port}"\n'
            f'mirror_address = "{self.get_address(self.ledger, self.mirror)}"\n'
        )
        for member in range(len(deposits)):
            self.install_nodes(member, net / f"member-{member}" / "member.key")

    @property
    def nodes(self):
        return list(itertools.chain(*self.members))

    def get_route(self, dialer, listener):
        """A firm that joins publishes one address per node, so all dialers share the proxy of that node."""
        is_joiner = listener.member is not None and listener.member >= self.founder_count
        return ("*" if is_joiner else dialer.name, listener.name)

    def get_address(self, dialer, listener):
        port = self.routes[self.get_route(dialer, listener)][0] if self.has_proxies else listener.peer_port
        return f"{self.host}:{port}"

    def install_nodes(self, member, key_file):
        token = "kupari_" + secrets.token_hex(32)
        operator_directory = self.root_directory / f"operator-{member}"
        operator_directory.mkdir(exist_ok=True)
        if not (operator_directory / "genesis.json").exists():
            shutil.copy(self.genesis_file, operator_directory)
        for node, directory in [(it, it.directory) for it in self.firms[member]] + [
            (self.firms[member][0], operator_directory)
        ]:
            node.token = token
            shutil.copy(key_file, directory / "member.key")
            if directory != operator_directory and (operator_directory / "genesis.roster.json").exists():
                shutil.copy(operator_directory / "genesis.roster.json", directory)
            book = {
                f"member-{index}": [self.get_address(node, peer) for peer in self.firms[index]]
                for index in {*range(self.founder_count), member}
            }
            (directory / "addresses.json").write_text(json.dumps(book))
            ledger_url = (
                self.ledger_url if directory == operator_directory else "http://" + self.get_address(node, self.ledger)
            )
            (directory / "config.toml").write_text(
                f'genesis_file = "genesis.json"\naddress_book_file = "addresses.json"\nmember = "member-{member}"\n'
                f'replica = {node.replica}\nkey_file = "member.key"\ndata_directory = "data"\nworker_threads = 2\n'
                f'peer_listen_address = "{self.host}:{node.peer_port}"\nledger_url = "{ledger_url}"\n'
                f'{self.settings}allow_private_addresses = true\n[api]\nlisten_address = "{self.host}:{node.port}"\n'
                f'[[api.tokens]]\nname = "root"\nscope = "admin"\nsha256 = "{hashlib.sha256(token.encode()).hexdigest()}"\n'
            )
            if self.has_archives and directory != operator_directory:
                self.enable_archives([node])

    def enable_archives(self, nodes=None):
        self.has_archives = True
        for node in nodes or self.nodes:
            (node.directory / "archive").mkdir()
            with open(node.config_file, "a") as config_file:
                config_file.write('[archive]\ndirectory = "archive"\nlocal_history_mib = 1\n')

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            if self.has_proxies:
                self.pipe, child_pipe = multiprocessing.Pipe()
                context = multiprocessing.get_context("fork")
                self.proxy_process = context.Process(
                    target=run_proxies, args=(child_pipe, self.host, self.routes), daemon=True
                )
                self.proxy_process.start()
                child_pipe.close()
                self.pipe.recv()
            for server in [self.mirror, self.ledger] + self.nodes:
                server.start()
            require_value(
                wait_until(lambda: all(node.is_ready() for node in self.nodes), 120), "every node becomes ready"
            )
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.is_closed = True
        for server in [*itertools.chain(*self.firms), self.ledger, self.mirror]:
            server.kill()
            if self.output_directory and server.log_file.exists():
                os.makedirs(self.output_directory, exist_ok=True)
                shutil.copy(server.log_file, os.path.join(self.output_directory, server.name + ".log"))
        if self.proxy_process:
            self.proxy_process.kill()
        shutil.rmtree(self.root_directory, ignore_errors=True)

    def set_clock_offset(self, server, offset_seconds):
        """Takes effect within 1 s if `server` was started after the first call. Needs libfaketime."""
        (server.directory / "clock.new").write_text("%+d\n" % offset_seconds)
        os.replace(server.directory / "clock.new", server.directory / "clock")
        server.environment.update(LD_PRELOAD=FAKETIME_LIBRARY, FAKETIME_TIMESTAMP_FILE=str(server.directory / "clock"))
        server.environment.update(
            FAKETIME_CACHE_DURATION="1", FAKETIME_DONT_FAKE_MONOTONIC="1", DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1"
        )

    def send_command(self, command, value):
        if self.proxy_process:
            with self.pipe_lock, contextlib.suppress(OSError, EOFError):
                self.pipe.send((command, value))
                self.pipe.recv()

    def run_command(self, *arguments, timeout=90):
        try:
            command = [self.binary, *map(str, arguments)]
            return subprocess.run(
                command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout, check=False
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 124, "", f"no exit within {timeout} s")

    def require_command(self, *arguments):
        result = self.run_command(*arguments)
        require_value(result.returncode == 0, f"{arguments[:2]}: {result.stderr}")
        return result.stdout

    def create_key(self):
        """Returns the path of a new key file, and its public key."""
        key_file = self.root_directory / f"key-{next(self.counter)}"
        return key_file, self.require_command("keys", "generate", "--key-file", key_file).split()[-1]

    def run_member_command(self, member, *arguments, timeout="20s"):
        """Runs `kupari member ARGUMENTS` with the owner key of `member`."""
        owner_options = (
            ["--owner-key", self.owner_keys[member]] if member in self.owner_keys and arguments[0] != "status" else []
        )
        config_file = self.root_directory / f"operator-{member}" / "config.toml"
        return self.run_command("member", *arguments, *owner_options, "--config", config_file, "--timeout", timeout)

    def install_key(self, member, key_file):
        """Replaces the node key file on every machine of `member`. A node reads it at its next start."""
        for directory in [node.directory for node in self.firms[member]] + [self.root_directory / f"operator-{member}"]:
            shutil.copy(key_file, directory / "next.key")
            os.replace(directory / "next.key", directory / "member.key")

    def admit_joiner(self, member):
        """Follows steps 1 to 3 of docs/membership.md, "Joining", without a fault. Returns the firm's key file."""
        name, (key_file, _), application = (
            f"member-{member}",
            self.create_key(),
            self.root_directory / "application.json",
        )
        addresses = [text for node in self.firms[member] for text in ("--address", self.get_address(node, node))]
        identity = ["--genesis", self.genesis_file, "--member", name, "--key-file", key_file]
        self.require_command(
            "member", "apply", *identity, *addresses, "--deposit", 10**6, "--bond", BOND, "--output", application
        )
        issuer_options = [
            "--genesis",
            self.genesis_file,
            "--key-file",
            self.issuer_key_file,
            "--ledger-url",
            self.ledger_url,
        ]
        self.require_command("member", "confirm", application, *issuer_options, "--yes")
        with concurrent.futures.ThreadPoolExecutor(member) as pool:
            list(pool.map(lambda voter: self.run_member_command(voter, "approve", name), range(1, member)))
        require_value(wait_until(lambda: len(self.get_accounts()["data"]) > member, 30), f"{name} is admitted")
        return key_file

    def start_joiner(self, member, key_file):
        (directory := self.root_directory / f"operator-{member}").mkdir()
        shutil.copy(self.genesis_file, directory), shutil.copy(self.genesis_file.with_name("addresses.json"), directory)
        files = [
            "--genesis",
            directory / "genesis.json",
            "--key-file",
            key_file,
            "--address-book",
            directory / "addresses.json",
        ]
        self.require_command("member", "join", *files, "--ledger-url", self.ledger_url)
        self.install_nodes(member, key_file)
        self.members.append(self.firms[member])
        for node in self.firms[member]:
            node.start()
        require_value(
            wait_until(lambda: all(node.is_ready() for node in self.firms[member]), 60), f"member-{member} is ready"
        )

    def get_accounts(self):
        response = self.ledger.call_api("GET", "/v1/accounts", timeout=3)
        return response.body if response.status == 200 else None
