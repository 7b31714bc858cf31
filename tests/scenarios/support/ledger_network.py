"""A network on loopback that is founded as in docs/operations.md, with one ledger proxy per node."""

import json
import os
import pathlib
import shutil
import socket
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
from support.cluster import Cluster, Server, SetupError, require_value, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
OPENING_DEPOSIT, OPENING_BOND = 1_000_000, 50_000


def format_amount(amount_minor):
    return "%d.%02d" % divmod(amount_minor, 100)


class TcpProxy:
    """Forwards loopback connections to `target_port` unchanged, unless it is disconnected."""

    def __init__(self, target_port):
        self.target_port, self.is_connected, self.sockets = target_port, True, set()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                if not self.is_connected:
                    raise ConnectionRefusedError
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            self.sockets |= {client, server}
            for source, destination in (client, server), (server, client):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for source, destination in (client, server), (server, client):
                threading.Thread(target=self.copy_stream, args=(source, destination), daemon=True).start()

    def copy_stream(self, source, destination):
        try:
            while (data := source.recv(65536)) and self.should_forward(data):
                destination.sendall(data)
        except OSError:
            pass
        self.shut_down_socket(destination)
        self.sockets.discard(source)
        source.close()

    def should_forward(self, _data):
        return self.is_connected

    @staticmethod
    def shut_down_socket(connection):
        try:
            connection.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def set_connected(self, is_connected):
        self.is_connected = is_connected
        for connection in [] if is_connected else list(self.sockets):
            self.shut_down_socket(connection)


class Network(Cluster):
    """`devnet create` only leases the ports and writes the keys and configurations. The genesis file is replaced."""

    def __init__(
        self,
        member_count=4,
        replica_count=None,
        block_interval="500ms",
        settlement_interval="1h",
        challenge_window="1s",
        closing_window="7d",
        scheme="https",
        binary=None,
    ):
        super().__init__(
            binary,
            member_count,
            ["--replicas", str(replica_count)] if replica_count else [],
            os.environ.get("KUPARI_LOG_DIRECTORY"),
        )
        self.directory = os.path.join(self.root_directory, "net")
        self.genesis_file = os.path.join(self.directory, "genesis.json")
        self.issuer_key_file = os.path.join(self.directory, "issuer.key")
        self.ledger_url = f"{scheme}://127.0.0.1:{self.ledger.port}"
        with (
            open(self.genesis_file) as genesis_file,
            open(os.path.join(self.directory, "addresses.json")) as address_file,
        ):
            devnet_genesis, addresses = json.load(genesis_file), json.load(address_file)
        is_legacy_binary = devnet_genesis["format_version"] == 1
        os.remove(self.genesis_file)
        issuer_key = self.require_command("keys", "generate", "--key-file", self.issuer_key_file).strip()
        record_files = []
        for name, member_addresses in addresses.items():
            record_files.append(os.path.join(self.directory, name + ".json"))
            self.require_command(
                "genesis",
                "register",
                "--network",
                "freight",
                "--member",
                name,
                "--key-file",
                os.path.join(self.directory, name, "member.key"),
                *[f"--address={address}" for address in member_addresses],
                "--deposit",
                str(OPENING_DEPOSIT),
                "--bond",
                str(OPENING_BOND),
                "--output",
                record_files[-1],
            )
        self.assemble_arguments = (
            "genesis",
            "assemble",
            "--network",
            "freight",
            "--ledger-key",
            devnet_genesis["ledger_key"],
            *([] if is_legacy_binary else ["--min-bond", str(OPENING_BOND)]),
            "--issuer-key",
            issuer_key,
            "--block-interval",
            block_interval,
            "--settlement-interval",
            settlement_interval,
            "--challenge-window",
            challenge_window,
            "--closing-window",
            closing_window,
            "--output-directory",
            self.directory,
            *record_files,
        )
        self.require_command(*self.assemble_arguments)
        if not is_legacy_binary:
            self.require_command(
                "genesis", "confirm", "--genesis", self.genesis_file, "--key-file", self.issuer_key_file, "--yes"
            )
        for node in self.nodes:
            shutil.rmtree(node.data_directory)
            node.ledger_proxy = TcpProxy(self.ledger.port)
            with open(node.config_file) as config_file:
                text = config_file.read()
            with open(node.config_file, "w") as config_file:
                config_file.write(
                    text.replace(
                        f"http://127.0.0.1:{self.ledger.port}", f"{scheme}://127.0.0.1:{node.ledger_proxy.port}"
                    )
                )

    def require_command(self, *arguments):
        result = self.run_command(*arguments)
        require_value(result.returncode == 0, f"kupari {' '.join(arguments[:2])} succeeds, got {result.stderr}")
        return result.stdout

    def list_issuer_options(self, timeout):
        return [
            "--genesis",
            self.genesis_file,
            "--key-file",
            self.issuer_key_file,
            "--ledger-url",
            self.ledger_url,
            "--timeout",
            f"{timeout}s",
            "--json",
        ]

    def get_accounts(self, timeout=10):
        return json.loads(self.require_command("ledger", "accounts", *self.list_issuer_options(timeout)))

    def get_account(self, member):
        return self.get_accounts()["data"][member]

    def credit_wallet(self, member, amount, credit_id, timeout=20):
        return self.run_command(
            "ledger",
            "credit",
            "--member",
            f"member-{member}",
            "--amount",
            format_amount(amount),
            "--id",
            credit_id,
            *self.list_issuer_options(timeout),
        )

    def run_member_command(self, node, *arguments, timeout=20):
        """Runs a command with the configuration of `node`, directly against the ledger."""
        return self.run_command(
            *arguments, "--config", node.config_file, "--ledger-url", self.ledger_url, "--timeout", f"{timeout}s"
        )

    def deposit_funds(self, member, amount, deposit_id, timeout=20):
        return self.run_member_command(
            self.members[member][0], "deposit", "--amount", format_amount(amount), "--id", deposit_id, timeout=timeout
        )

    def set_ledger_link(self, members, is_connected):
        for member in members:
            for node in self.members[member]:
                node.ledger_proxy.set_connected(is_connected)

    def back_up_ledger(self):
        """Stops the ledger, copies its data directory, starts it again, and returns the copy."""
        self.ledger.kill()
        backup_directory = shutil.copytree(
            self.ledger.data_directory, os.path.join(self.root_directory, f"ledger-{next(self.copy_counter)}")
        )
        self.ledger.start()
        return backup_directory

    def restore_ledger(self, *options, timeout=40):
        """Runs `kupari ledger restore`. Returns None if it does not end within `timeout` seconds."""
        try:
            return subprocess.run(
                [self.binary, "ledger", "restore", "--config", self.ledger.config_file, *options],
                capture_output=True,
                text=True,
                timeout=timeout,
                check=False,
            )
        except subprocess.TimeoutExpired:
            return None

    def require_restore(self, *options):
        result = self.restore_ledger(*options)
        require_value(
            result and result.returncode == 0, f"ledger restore succeeds, got {result and result.stderr[-300:]}"
        )
        print("ledger restore:", " / ".join(result.stdout.splitlines()))

    def restore_if_stopped(self, nodes: list[Server], min_seconds: float = 8) -> None:
        """Waits until each of `nodes` follows the ledger, and restores it if it exits because of a lost block.

        A second exit, or one for another reason, is an error. Without an exit, waits for at least `min_seconds`.
        """

        def read_stamp(node: Server) -> bytes:
            path = pathlib.Path(node.data_directory, "ledger-stamp")
            return path.read_bytes() if path.exists() else b""

        # A node stores a new block only after the ledger has confirmed its earlier one.
        stamps = {node: read_stamp(node) for node in nodes}
        wait_until(lambda: has_exited(self.ledger), min_seconds)
        exit_count = 0

        def is_followed() -> bool:
            nonlocal exit_count
            if has_exited(self.ledger):
                exit_count += 1
                exit_code = self.ledger.process.returncode
                last_error = "".join(find_log_lines(self.ledger, "error: ")[-1:])
                require_value(
                    exit_count == 1 and exit_code == 1 and "data_directory lacks block" in last_error,
                    f"the ledger exits at most once, for a lost block, got {exit_count=}, {exit_code=}, {last_error=}",
                )
                self.ledger.kill()
                self.require_restore()
                self.ledger.start()
            return all(read_stamp(node) != stamp for node, stamp in stamps.items())

        # A node that never follows the ledger is for the scenario's own assertion to report.
        wait_until(is_followed, 60, 0.2)

    def wait_for_blocks(self, block_count, timeout=60):
        target_height = self.get_accounts()["height"] + block_count
        require_value(
            wait_until(lambda: self.get_accounts()["height"] >= target_height, timeout, 0.2),
            f"the ledger reaches block {target_height}",
        )


def submit_saved_payment(node, payment_id, payee, amount):
    response = node.submit_payment(payment_id, payee if payee == "ledger" else f"member-{payee}", amount, wait=15)
    require_value(response.status == 201, f"{payment_id} is saved, got {response.body}")
    return response.body


def list_statements(node):
    """Returns every statement of `node`, oldest first, or None if a request fails."""
    statements, query = [], ""
    while True:
        response = node.call_api("GET", "/v1/statements?limit=100" + query, timeout=10)
        if response.status != 200:
            return None
        statements += response.body["data"]
        if not response.body.get("next_cursor"):
            return statements[::-1]
        query = "&cursor=" + response.body["next_cursor"]


def has_exited(server):
    return server.process is not None and server.process.poll() is not None


def find_log_lines(server, text, following_count=0):
    with open(server.log_file, errors="replace") as log_file:
        lines = log_file.read().splitlines()
    return [" ".join(lines[index : index + 1 + following_count]) for index, line in enumerate(lines) if text in line]
