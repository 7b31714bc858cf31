"""A devnet whose last members are scripted. Every other process is KUPARI_BINARY."""

import fcntl
import hashlib
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time

sys.dont_write_bytecode = True
from support.byzantine_script import execute_command, start_script
from support.cluster import Cluster, SetupError, require_value, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()


def print_log(*values):
    print(f"{time.monotonic() - START_TIME:6.1f}", *values, flush=True)


class ByzantineCluster(Cluster):
    """A context manager. `honest_members` and `byzantine_members` are lists of member indexes."""

    def __init__(self, member_count, byzantine_count, options, has_legacy_genesis=False):
        self.coalition = None
        super().__init__(
            member_count=member_count, options=options, log_directory=os.environ.get("KUPARI_LOG_DIRECTORY")
        )
        self.honest_members = list(range(member_count - byzantine_count))
        self.byzantine_members = list(range(member_count - byzantine_count, member_count))
        self.nodes = [node for node in self.nodes if node.member in self.honest_members]
        if has_legacy_genesis:
            self.downgrade_genesis()

    def downgrade_genesis(self) -> None:
        """Rewrites the genesis in version 1, as in an upgraded network, and removes the stamps of the previous network id."""
        path = pathlib.Path(self.root_directory, "net", "genesis.json")
        genesis = json.loads(path.read_text())
        del genesis["min_bond_minor"], genesis["issuer_signature"]
        path.write_text(json.dumps({**genesis, "format_version": 1}))
        for stamp_file in list(path.parent.rglob("network.json")):
            stamp_file.unlink()

    def start_coalition(self):
        config_files = [self.members[member][0].config_file for member in self.byzantine_members]
        self.coalition = start_script("--ledger-url", f"http://127.0.0.1:{self.ledger.port}", *config_files)

    def corrupt_last_honest_member(self):
        """Gives one more member to the coalition. A network with more than f of them would not have started."""
        member = self.honest_members.pop()
        self.byzantine_members.insert(0, member)
        self.nodes = [node for node in self.nodes if node.member != member]
        for process in [*self.members[member], self.coalition]:
            process.kill()
        self.coalition.wait()
        self.start_coalition()

    def __enter__(self):
        self.start_coalition()
        return super().__enter__()

    def __exit__(self, *_):
        self.coalition.kill()
        self.coalition.wait()
        super().__exit__()

    def send_command(self, name, **parameters):
        return execute_command(self.coalition, name, **parameters)

    def certify_batch(self, payer, parent, payments, endorsers, is_legacy=False):
        """Returns the handle of a new batch above `parent`, whose certificate no honest member has. No `payments` means a skip."""
        batch = self.send_command("sign_batch", payer=payer, batch=parent, payments=payments, is_legacy=is_legacy)
        self.send_command("certify_batch", batch=batch, recipients=endorsers)
        return batch

    def open_chain(self, payer, is_legacy=False):
        """Certifies and publishes the first skip of `payer`, and returns its handle. The largest batches need `is_legacy`."""
        skip = self.certify_batch(payer, None, [], self.honest_members, is_legacy)
        self.send_command("send_certificate", batch=skip, recipients=self.honest_members)
        return skip

    def get_height(self):
        return self.ledger.call_api("GET", "/v1/accounts").body["height"]

    def wait_for_next_block(self):
        height = self.get_height()
        require_value(
            wait_until(lambda: self.get_height() > height, 60, 0.02), f"a block follows block {height} within 60 s"
        )


def get_waiting_reason(node):
    return node.get_status().get("waiting_on")
