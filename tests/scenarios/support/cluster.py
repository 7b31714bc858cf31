"""Process control, fault injection and HTTP access for a private Kupari network on loopback."""

import collections
import http.client
import itertools
import json
import os
import pathlib
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse

Response = collections.namedtuple("Response", "status body raw headers start end")
PORT_RESERVATIONS = []


def wait_until(predicate, timeout, interval=0.05):
    """Returns the first truthy result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        result = predicate()
        if result:
            return result
        if time.monotonic() > deadline:
            return None
        time.sleep(interval)


def stop_process(process: subprocess.Popen) -> None:
    """Sends SIGSTOP, and waits up to 5 s for the stop. Until one thread has handled the signal, the others keep running."""

    def is_stopped() -> bool:
        try:
            lines = [path.read_text() for path in pathlib.Path(f"/proc/{process.pid}/task").glob("*/stat")]
        except OSError:
            return False  # A thread has exited meanwhile.
        return all(line.rpartition(")")[2].split()[0] in "TtZX" for line in lines)

    process.send_signal(signal.SIGSTOP)
    wait_until(lambda: process.poll() is not None or is_stopped(), 5, 0.001)


def format_time(timestamp):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(timestamp)) + ".%03dZ" % (timestamp % 1 * 1000)


class SetupError(Exception):
    """A precondition of a test failed, so the test has no verdict."""


def require_value(value, description):
    if not value:
        raise SetupError(f"precondition failed: {description}")
    return value


def allocate_port():
    """Returns a port of 127.0.0.1 that the kernel assigns to no other socket while this process runs.

    Its socket stays bound but never listens, so a server with SO_REUSEADDR can listen on the port.
    """
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    PORT_RESERVATIONS.append(reservation)
    return reservation.getsockname()[1]


def find_example(name):
    """Returns the path of a built example of kupari-byzantine."""
    directory = os.environ.get("KUPARI_EXAMPLES") or os.path.join(
        os.path.dirname(os.environ["KUPARI_BINARY"]), "examples"
    )
    path = os.path.abspath(os.path.join(directory, name))
    require_value(os.path.exists(path), f"{path} exists; run `cargo build --workspace --examples`")
    return path


class Server:
    """One node process, or the ledger process if `member` is None."""

    def __init__(self, binary, entry, member=None, replica=None, token=None):
        self.binary, self.member, self.replica, self.token = binary, member, replica, token
        self.name = "ledger" if member is None else f"{member}.{replica}"
        self.port = urllib.parse.urlparse(entry["url"]).port
        self.config_file, self.data_directory, self.log_file = (
            entry["config_file"],
            entry["data_directory"],
            entry["log_file"],
        )
        self.process, self.is_paused, self.unexpected_exit_codes = None, False, []
        self.idle_connections = collections.deque()

    def prepare_command(self):
        return [self.binary, "node", "run", "--config", self.config_file]

    def start(self):
        if self.process:
            return
        command = self.prepare_command()
        with open(self.log_file, "ab") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        if self.member is not None:
            wait_until(lambda: self.process.poll() is not None or self.has_sighup_handler(), 10, 0.002)

    def has_sighup_handler(self):
        with open(f"/proc/{self.process.pid}/status") as status_file:
            return any(line.startswith("SigCgt") and int(line.split()[1], 16) & 1 for line in status_file)

    def send_signal(self, signal_number):
        if self.process:
            self.process.send_signal(signal_number)

    def kill(self):
        if self.process:
            self.process.kill()
            if self.process.wait() != -signal.SIGKILL:
                self.unexpected_exit_codes.append(self.process.returncode)
        self.process, self.is_paused = None, False
        self.idle_connections.clear()

    def pause(self):
        self.is_paused = self.process is not None
        if self.process:
            stop_process(self.process)

    def resume(self):
        self.is_paused = False
        self.send_signal(signal.SIGCONT)

    def replace_disk(self, source_directory=None, is_volume_snapshot=True):
        """Kills the node and replaces its data with `source_directory`, or with nothing.

        With `is_volume_snapshot`, a node cannot tell that its files are a copy.
        """
        self.kill()
        shutil.rmtree(self.data_directory, ignore_errors=True)
        if source_directory:
            shutil.copytree(source_directory, self.data_directory)
            if is_volume_snapshot and self.member is not None:
                command = [self.binary, "node", "confirm-move", "--config", self.config_file]
                subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    def call_api(self, method, path, body=None, timeout=3.0):
        """Sends one request without retries. Status 0 means that the outcome is unknown."""
        headers = {"Content-Type": "application/json"}
        if self.token:
            headers["Authorization"] = "Bearer " + self.token
        try:
            connection = self.idle_connections.pop()
        except IndexError:
            connection = http.client.HTTPConnection("127.0.0.1", self.port)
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
            parsed = json.loads(raw)
        except ValueError:
            parsed = {"code": "not_json"}
        return Response(response.status, parsed, raw, response.headers, start, end)

    def get_status(self):
        response = self.call_api("GET", "/v1/status", timeout=1.5) if self.process and not self.is_paused else None
        return response.body if response and response.status == 200 else {}

    def get_node_status(self):
        return self.get_status().get("node") or {}

    def is_ready(self):
        return bool(self.get_status().get("ready"))

    def has_started(self):
        """Returns whether the node is ready, apart from a hold on payments that may need its operator."""
        status = self.get_status()
        return bool(status.get("ready")) or str(status.get("waiting_on")).endswith("needs a confirmation")

    def submit_payment(self, payment_id, payee, amount, wait=0, **fields):
        body = dict(id=payment_id, payee=payee, amount_minor=str(amount), **fields)
        response = self.call_api("POST", f"/v1/payments?wait={wait}s", body, wait + 5)
        # Scenarios pay closed accounts on purpose, but earlier releases refuse the field.
        if response.status == 409 and response.body.get("code") == "payee_closed" and "allow_closed_payee" not in body:
            return self.submit_payment(payment_id, payee, amount, wait, **fields, allow_closed_payee=True)
        return response

    def get_payment_status(self, payment_id):
        """Returns the payment's `status`, or the error's `code`."""
        response = self.call_api("GET", f"/v1/payments/{payment_id}")
        return response.body["status"] if response.status == 200 else response.body["code"]

    def cancel_without_quorum(self, payment_id):
        """Returns whether the cancellation has taken effect. It and a lookup must get 503, because no quorum has stored it."""
        is_isolated = (self.get_status().get("member_status") or {}).get("connected_member_count") == 1
        cancellation = self.call_api("POST", f"/v1/payments/{payment_id}/cancel", timeout=15)
        lookup = self.call_api("GET", f"/v1/payments/{payment_id}", timeout=15)
        if is_isolated and (cancellation.status == 200 or lookup.body.get("status") == "cancelled"):
            print(f"FAULT: a member without a quorum confirmed the cancellation of {payment_id}")
            sys.exit(1)
        return cancellation.status == 503 and "back up the cancellation" in lookup.body.get("detail", "")

    def read_feed(self):
        """Returns every event, or None if a request fails."""
        events, cursor = [], ""
        while True:
            response = self.call_api("GET", f"/v1/events?limit=5000&after={cursor}", timeout=10)
            if response.status != 200:
                return None
            if not response.body["data"]:
                return events
            events += response.body["data"]
            cursor = response.body["next_cursor"]


class MirrorServer(Server):
    """The ledger's mirror."""

    def __init__(self, binary, entry):
        super().__init__(binary, entry)
        self.name = "ledger-mirror"

    def prepare_command(self):
        return [self.binary, "ledger", "mirror", "--config", self.config_file]


class LedgerServer(Server):
    """The ledger. Each start also starts its mirror, if that is down."""

    def __init__(self, binary, manifest):
        super().__init__(binary, manifest["ledger"])
        self.mirror = MirrorServer(binary, manifest["ledger_mirror"]) if "ledger_mirror" in manifest else None

    def prepare_command(self):
        if not self.mirror and "mirror" in subprocess.check_output([self.binary, "ledger", "--help"], text=True):
            self.add_mirror()
        if self.mirror:
            self.mirror.start()
        return [self.binary, "ledger", "run", "--config", self.config_file]

    def replace_both_copies(self, source_directory=None):
        """Like `replace_disk`, and restarts the mirror with an empty disk."""
        self.replace_disk(source_directory)
        if not self.mirror:
            self.add_mirror()
        self.mirror.replace_disk()
        self.mirror.start()

    def add_mirror(self):
        """Takes the upgrade step for a ledger that an earlier release has created."""
        with socket.create_server(("127.0.0.1", 0)) as listener:
            # No outgoing connection has this source address, so none takes the port meanwhile.
            address = f"127.0.0.2:{listener.getsockname()[1]}"
        directory = pathlib.Path(self.config_file).parent.with_name("ledger-mirror")
        directory.mkdir()
        entry = {
            "url": "tcp://" + address,
            "config_file": str(directory / "config.toml"),
            "data_directory": str(directory / "data"),
            "log_file": str(directory / "server.log"),
        }
        lines = pathlib.Path(self.config_file).read_text().splitlines()
        identity = [line for line in lines if line.startswith(("genesis_file", "key_file"))]
        mirror_lines = [*identity, 'data_directory = "data"', f'mirror_listen_address = "{address}"\n']
        pathlib.Path(entry["config_file"]).write_text("\n".join(mirror_lines))
        pathlib.Path(self.config_file).write_text("\n".join([*lines, f'mirror_address = "{address}"\n']))
        self.mirror = MirrorServer(self.binary, entry)


class Cluster:
    """A context manager. Only `kupari devnet create` is used; every server is a child of this process."""

    # Set by a scenario that destroys ids on purpose. A member that holds every payment then counts as started.
    expects_lost_ids = False

    def __init__(self, binary=None, member_count=4, options=(), log_directory=None):
        self.binary = os.path.abspath(binary or os.environ["KUPARI_BINARY"])
        self.root_directory = tempfile.mkdtemp(prefix="kupari-promises-")
        self.log_directory, self.copy_counter = log_directory, itertools.count()
        directory = os.path.join(self.root_directory, "net")
        result = self.run_command(
            "devnet", "create", "--directory", directory, "--members", str(member_count), *options
        )
        require_value(result.returncode == 0, f"devnet create: {result.stderr}")
        with open(os.path.join(directory, "devnet.json")) as manifest_file:
            manifest = json.load(manifest_file)
        self.ledger = LedgerServer(self.binary, manifest)
        self.members = [
            [
                Server(self.binary, node, member["index"], replica, member["token"])
                for replica, node in enumerate(member["nodes"])
            ]
            for member in manifest["members"]
        ]
        self.nodes = [node for nodes in self.members for node in nodes]

    def disable_receipt_backup(self):
        """Leaves a payment's id only at its payer and its payee, as after the backup has overflowed. Returns `self`.

        A case with `--receipt-backup` keeps the default.
        """
        for node in [] if "--receipt-backup" in sys.argv else self.nodes:
            path = pathlib.Path(node.config_file)
            path.write_text("receipt_backup_count = 0\n" + path.read_text())
        return self

    def __enter__(self):
        if threading.current_thread() is threading.main_thread():
            signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            for server in [self.ledger] + self.nodes:
                server.start()
            require_value(self.wait_until_ready(self.nodes, 90), "every node is ready within 90 s of the first start")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for server in filter(None, [*self.nodes, self.ledger, self.ledger.mirror]):
            server.kill()
            if self.log_directory and os.path.exists(server.log_file):
                os.makedirs(self.log_directory, exist_ok=True)
                shutil.copy(server.log_file, os.path.join(self.log_directory, server.name + ".log"))
        shutil.rmtree(self.root_directory, ignore_errors=True)

    def run_command(self, *arguments):
        return subprocess.run([self.binary, *arguments], capture_output=True, text=True, check=False)

    def wait_until_ready(self, nodes, timeout):
        is_ready = Server.has_started if self.expects_lost_ids else Server.is_ready
        return wait_until(lambda: all(map(is_ready, nodes)), timeout, 0.1)

    def find_leader(self, member):
        return next((node for node in self.members[member] if node.get_node_status().get("leading")), None)

    def submit_deposit(self, member, amount, deposit_id, timeout=70):
        return (
            self.run_command(
                "deposit",
                "--config",
                self.members[member][0].config_file,
                "--id",
                deposit_id,
                "--amount",
                "%d.%02d" % divmod(amount, 100),
                "--timeout",
                f"{timeout}s",
            ).returncode
            == 0
        )

    def get_account(self, member):
        return self.ledger.call_api("GET", "/v1/accounts").body["data"][member]

    def block_links(self, links):
        """Replaces the set of blocked links with `links`, a collection of node pairs."""
        for node in self.nodes:
            peers = [peer for peer in self.nodes if (node, peer) in links or (peer, node) in links]
            path = os.path.join(os.path.dirname(node.config_file), "deny.json")
            with open(path + ".new", "w") as deny_file:
                json.dump([{"member": f"member-{peer.member}", "replica": peer.replica} for peer in peers], deny_file)
            os.replace(path + ".new", path)
        for node in self.nodes:
            node.send_signal(signal.SIGHUP)

    def partition_members(self, *sides):
        """Blocks links between `sides`, which are lists of member indexes. No sides heals the partition."""
        self.block_links(
            {
                (node, peer)
                for left, right in itertools.combinations(sides, 2)
                for node in self.nodes
                for peer in self.nodes
                if node.member in left and peer.member in right
            }
        )

    def copy_disks(self, member):
        """Returns one directory per node with a copy of its data, taken while all nodes of `member` are paused."""
        nodes = self.members[member]
        running_nodes = [node for node in nodes if not node.is_paused]
        for node in running_nodes:
            node.pause()
        try:
            time.sleep(0.01)
            return [
                shutil.copytree(
                    node.data_directory, os.path.join(self.root_directory, f"copy-{next(self.copy_counter)}")
                )
                for node in nodes
            ]
        finally:
            for node in running_nodes:
                node.resume()

    def declare_node_lost(self, lost_node):
        """Follows docs/operations.md, "Declaring a node lost", and returns the remaining nodes."""
        remaining_nodes = [node for node in self.members[lost_node.member] if node is not lost_node]
        for node in remaining_nodes:
            node.kill()
            with open(node.config_file, "r+") as config_file:
                text = config_file.read()
                config_file.seek(0)
                config_file.write(f"lost_replicas = [{lost_node.replica}]\n" + text)
        for node in remaining_nodes:
            node.start()
        return remaining_nodes


def run_reproduction(reproduce_bug):
    """Exits with 1 if `reproduce_bug` returns a description, 0 if it returns none, and 2 if it raises an exception."""
    try:
        description = reproduce_bug()
    except Exception as error:
        if not isinstance(error, SetupError):
            traceback.print_exc(file=sys.stdout)
        print(f"INCONCLUSIVE: {error}")
        sys.exit(2)
    print(f"BUG: {description}" if description else "OK: the promise holds")
    sys.exit(1 if description else 0)
