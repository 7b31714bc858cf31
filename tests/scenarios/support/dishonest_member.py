"""A devnet whose last member is played by dishonest_member.rs. Every other process is KUPARI_BINARY."""

import fcntl
import hashlib
import json
import os
import shutil
import subprocess
import sys
import tempfile

sys.dont_write_bytecode = True
from support.coalition import IS_CONTROL, Cluster, find_example, print_log, require_value, run_reproduction, wait_until


class DishonestCluster(Cluster):
    """A context manager. `honest_members` lists the indexes of all members but `dishonest_member`."""

    def __init__(self, member_count, options, program=None):
        self.program, self.process = program or find_example("dishonest_member"), None
        super().__init__(
            member_count=member_count, options=options, log_directory=os.environ.get("KUPARI_LOG_DIRECTORY")
        )
        self.dishonest_member, self.honest_members = member_count - 1, list(range(member_count - 1))
        self.nodes = [node for node in self.nodes if node.member in self.honest_members]

    def __enter__(self):
        config_file = self.members[self.dishonest_member][0].config_file
        self.process = subprocess.Popen(
            [self.program, f"http://127.0.0.1:{self.ledger.port}", config_file],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        return super().__enter__()

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        super().__exit__()

    def send_command(self, name, **parameters):
        """Executes one command of dishonest_member.rs and returns its result."""
        print(json.dumps({"name": name, **parameters}), file=self.process.stdin, flush=True)
        answer = json.loads(require_value(self.process.stdout.readline(), f"the dishonest member answers {name}"))
        require_value("error" not in answer, f"{name} succeeds, got {answer}")
        return answer["result"]

    def append_batch(self, parent, **fields):
        """Has all honest members certify and apply a batch above position `parent`, and returns the new position."""
        position = self.send_command("sign_batch", position=parent, **fields)
        for name in ("certify_batch", "send_certificate"):
            self.send_command(name, position=position, recipients=self.honest_members)
        return position
