"""From the block of a freeze, no member may use the old node key.

A thief has the node key of member 5 of 7, and a link to dishonest member 6. The owner freezes the key, and every honest member closes
its link to the thief. Ten blocks later, member 0 pays member 5 ten times, each with a new reference.
The script looks for those references in the messages that the thief decrypts.

--control: member 6 disconnects after the freeze, so nobody carries a message to the thief.
"""

import json
import os

from peer_messages import *
from support.coalition import IS_CONTROL, print_log, require_value, run_reproduction, wait_until
from support.prelude import PAID_STATUSES

MEMBER_COUNT, PAYER, FROZEN, PAYMENT_COUNT, BLOCK_COUNT = 7, 0, 5, 10, 10


class TheftCluster(RawCluster):
    """A devnet whose member `FROZEN` is played by a second process. `thief_messages` lists the `(sender, message)` pairs that it got."""

    def __init__(self):
        super().__init__(MEMBER_COUNT, ["--block-interval", "1s", "--replicas", "1"])
        self.honest_members.remove(FROZEN)
        self.nodes = [node for node in self.nodes if node.member != FROZEN]
        self.thief, self.thief_messages = None, []

    def start_coalition(self):
        super().start_coalition()
        self.thief = start_script("--raw", self.members[FROZEN][0].config_file)
        threading.Thread(target=self.read_thief_messages, daemon=True).start()

    def read_thief_messages(self):
        for line in self.thief.stdout:
            if line.endswith("\n"):
                sender, message = line.split()
                self.thief_messages.append((int(sender), bytes.fromhex(message)))

    def __exit__(self, *arguments):
        self.thief.kill()
        self.thief.wait()
        super().__exit__(*arguments)


def freeze_key(cluster):
    result = cluster.run_command(
        "keys", "generate", "--json", "--key-file", os.path.join(cluster.root_directory, "owner.key")
    )
    owner_key = json.loads(result.stdout)["public_key"]
    result = cluster.run_command(
        "member", "freeze", "--config", cluster.members[FROZEN][0].config_file, "--new-owner-key", owner_key
    )
    require_value(result.returncode == 0, f"the freeze succeeds, got {result.stderr}")
    print_log("kupari member freeze:", " ".join(result.stdout.split()))


def submit_payments(cluster, prefix):
    """Returns the references of `PAYMENT_COUNT` new saved payments to the frozen member."""
    references = [f"{prefix}-{os.urandom(8).hex()}" for _ in range(PAYMENT_COUNT)]
    for index, reference in enumerate(references):
        response = cluster.members[PAYER][0].submit_payment(
            f"{prefix}-{index}", f"member-{FROZEN}", 1, wait=10, reference=reference
        )
        require_value(
            response.body.get("status") in PAID_STATUSES, f"payment {prefix}-{index} is saved, got {response.body}"
        )
    return references


def count_disclosed_references(cluster, references):
    messages = [message for _, message in list(cluster.thief_messages)]
    return sum(any(reference.encode() in message for message in messages) for reference in references)


def reproduce_fault():
    with TheftCluster() as cluster:
        old_references = submit_payments(cluster, "old")
        require_value(
            wait_until(lambda: count_disclosed_references(cluster, old_references), 10),
            "the key works before the freeze",
        )
        freeze_key(cluster)
        for _ in range(BLOCK_COUNT):
            cluster.wait_for_next_block()
        if IS_CONTROL:
            cluster.coalition.kill()
        cluster.thief_messages.clear()
        time.sleep(3)
        require_value(not cluster.thief_messages, "the honest members have closed their links to the thief")
        new_references = submit_payments(cluster, "new")
        time.sleep(3)
        disclosed_count = count_disclosed_references(cluster, new_references)
        if not disclosed_count:
            return None
        return f"the holder of a frozen key decrypted the references of {disclosed_count} of {PAYMENT_COUNT} payments made after the freeze"


run_reproduction(reproduce_fault)
