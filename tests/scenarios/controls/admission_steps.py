"""Admits firms through the `kupari member` commands, and fills a member's log of failed ids."""

import concurrent.futures
import pathlib
import shutil

from access_steps import build_payment, call_api, get_payment, require_value, wait_until
from support.cluster import Server
from support.operations import allocate_address


class Admissions:
    def __init__(self, cluster):
        self.cluster, self.directory = cluster, pathlib.Path(cluster.root_directory, "net")
        self.genesis = ["--genesis", self.directory / "genesis.json"]
        self.ledger = ["--ledger-url", f"http://127.0.0.1:{cluster.ledger.port}"]

    def run_command(self, *arguments):
        result = self.cluster.run_command(*map(str, arguments))
        require_value(result.returncode == 0, f"{arguments[:2]}: {result.stderr}")
        return result.stdout

    def submit_application(self, name, address):
        key_file, application_file = self.directory / f"{name}.key", self.directory / f"{name}.json"
        self.run_command("keys", "generate", "--key-file", key_file)
        terms = ["--member", name, "--key-file", key_file, "--address", address, "--deposit", 1000, "--bond", 10**8]
        self.run_command("member", "apply", *self.genesis, *terms, "--output", application_file)
        issuer = ["--key-file", self.directory / "ledger" / "ledger.key", "--yes"]
        self.run_command("member", "confirm", application_file, *self.genesis, *self.ledger, *issuer)

    def admit_firms(self, names, address):
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda name: self.submit_application(name, address), names))
        for member in range(3):
            self.run_command("member", "approve", *names, "--config", self.cluster.members[member][0].config_file)

    def start_firm(self, name):
        """Follows docs/membership.md, "Joining", and returns the firm's only node."""
        self.admit_firms([name], allocate_address())
        # The firm has its own copies, so that the founders' files stay unchanged.
        firm_directory = self.directory / f"{name}-files"
        firm_directory.mkdir()
        genesis_file, address_book_file = (
            shutil.copy(self.directory / file_name, firm_directory) for file_name in ("genesis.json", "addresses.json")
        )
        files = ["--genesis", genesis_file, "--address-book", address_book_file]
        files += ["--key-file", self.directory / f"{name}.key"]
        self.run_command("member", "join", *files, *self.ledger)
        api_address, output_directory = allocate_address(), self.directory / name
        options = ["--data-directory", output_directory / "data", "--api-address", api_address, "--yes"]
        output = self.run_command(
            "member", "init", *files, *self.ledger, *options, "--output-directory", output_directory
        )
        config_file = output_directory / "node-0" / "node.toml"
        config_file.write_text(config_file.read_text().replace("0.0.0.0:", "127.0.0.1:"))
        entry = {
            "url": "http://" + api_address,
            "config_file": str(config_file),
            "data_directory": str(output_directory / "data"),
            "log_file": str(output_directory / "server.log"),
        }
        token = next(word for word in output.split() if word.startswith("kupari_"))
        node = Server(self.cluster.binary, entry, 4, 0, token)
        self.cluster.nodes.append(node)
        node.start()
        return node


def expire_payments(node, prefix, count):
    """Submits `count` payments that have expired already. `count` is a multiple of 5,500."""
    for start in range(0, count, 5500):
        rows = [
            build_payment(f"{prefix}-{index}", "member-1", 1, expires_at="2020-01-01T00:00:00Z")
            for index in range(start, start + 5500)
        ]
        response = call_api(node, node.token, "POST", "/v1/payments/bulk?wait=10s", {"payments": rows})
        require_value(response.status == 200, f"the rows are accepted, got {response.status}")
    require_value(wait_until(lambda: get_payment(node, rows[-1]["id"]).get("status") == "expired", 30), "all expire")
