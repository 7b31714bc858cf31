"""One honest member must be able to settle alone.

Member 4 of 6 is cut off from the ledger and from the other honest members. Meanwhile dishonest member 5 replaces its node key, and
it and member 0 each pay member 4. Member 5 then answers member 4's request for a cut. It relays an honest member's answer, but signs
its own new headers with its old key. The other honest members stop. Member 4 reaches the ledger again, and settles.

--control: member 5 relays an unchanged answer.
"""

import os
import queue
import re
import struct
import threading

from support.ledger_transactions import HEADER_DOMAIN, HEADER_SIGNATURE_DOMAIN, MemberSigner, compute_digest
from support.seals import *

MEMBER_COUNT, SURVIVOR, DISHONEST, DEPOSIT, AMOUNT = 6, 4, 5, 100_000, 40_000
ANNOUNCE_TAG, CUT_REQUEST_TAG, CUT_REPLY_TAG = 7, 8, 9
SEAL_INDEX = 1 << 40
# The Borsh size of a format 3 header up to its body, and that of each body by its tag.
HEADER_PREFIX_BYTES, BODY_BYTES = 167, {1: 17, 2: 1, 5: 69}


class RawMember:
    """Exchanges encoded peer messages as the member of `config_file`."""

    def __init__(self, config_file):
        self.process, self.inbox = start_script("--raw", config_file), queue.Queue()
        threading.Thread(target=self.read_messages, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def read_messages(self):
        for line in self.process.stdout:
            sender, message = line.split()
            self.inbox.put((int(sender), bytes.fromhex(message)))

    def send_message(self, recipient, message):
        print(recipient, message.hex(), file=self.process.stdin, flush=True)

    def request_message(self, peer, request, expected_tag):
        """Repeats `request` until `peer` sends a message with `expected_tag`, and returns that."""
        for _ in range(30):
            self.send_message(peer, request)
            deadline = time.monotonic() + 1
            with contextlib.suppress(queue.Empty):
                while True:
                    sender, message = self.inbox.get(timeout=max(0, deadline - time.monotonic()))
                    if (sender, message[0]) == (peer, expected_tag):
                        return message
        require_value(False, f"member {peer} sends a message with tag {expected_tag} within 30 s")

    def fetch_cut(self, own_index, has_view):
        """Returns the answer of member 0 to a member that has only the dishonest member's header at `own_index`."""
        indexes = struct.pack(f"<I{MEMBER_COUNT}Q", MEMBER_COUNT, *[0] * DISHONEST, own_index)
        view_height = struct.pack("<BQ", 1, 0) if has_view else b"\x00"
        return self.request_message(0, bytes([CUT_REQUEST_TAG]) + indexes + b"\x00" + view_height, CUT_REPLY_TAG)

    def answer_cut_request(self, reply):
        """Makes the survivor ask for a cut, and answers with `reply`."""
        announcement = struct.pack("<BIHQ", ANNOUNCE_TAG, 1, DISHONEST, SEAL_INDEX + 2)
        self.request_message(SURVIVOR, announcement, CUT_REQUEST_TAG)
        self.send_message(SURVIVOR, reply)
        time.sleep(0.5)


def replace_signatures(reply, new_signer, old_signer):
    """Returns `reply` with the signature of `old_signer` on each header that `new_signer` has signed."""
    replaced_count = 0
    for match in re.finditer(re.escape(b"\xfe\xff" + struct.pack("<I", DISHONEST)), reply):
        body_start = match.start() + HEADER_PREFIX_BYTES
        header = reply[match.start() : body_start + BODY_BYTES.get(reply[body_start], 0)]
        message = compute_digest(HEADER_SIGNATURE_DOMAIN, new_signer.network_id + compute_digest(HEADER_DOMAIN, header))
        replaced_count += new_signer.sign_message(message) in reply
        reply = reply.replace(new_signer.sign_message(message), old_signer.sign_message(message))
    require_value(replaced_count >= 2, f"the answer has a skip and a payment of the new key, got {replaced_count}")
    return reply


def generate_key(cluster, name):
    """Returns the path and the public key of a new key file."""
    path = os.path.join(cluster.root_directory, name)
    result = cluster.run_command("keys", "generate", "--key-file", path, "--json")
    require_value(result.returncode == 0, f"keys generate: {result.stderr}")
    return path, json.loads(result.stdout)["public_key"]


def copy_old_config(cluster, node):
    """Returns a configuration with the present key of `node`, which will not learn of its replacement."""
    directory = os.path.join(cluster.root_directory, "old-key")
    os.mkdir(directory)
    genesis_file = shutil.copy(os.path.join(cluster.root_directory, "net", "genesis.json"), directory)
    config_file = os.path.join(directory, "config.toml")
    set_config_values(node.config_file, config_file, genesis_file=genesis_file)
    return config_file


def reproduce_fault():
    options = ["--block-interval", "1s", "--settlement-interval", "2400h", "--deposit", str(DEPOSIT), "--replicas", "1"]
    cluster = Cluster(member_count=MEMBER_COUNT, options=options, log_directory=os.environ.get("KUPARI_LOG_DIRECTORY"))
    survivor, dishonest = cluster.members[SURVIVOR][0], cluster.members[DISHONEST][0]
    proxy = create_ledger_proxy(cluster, [survivor])
    with cluster:
        old_config_file, old_signer = copy_old_config(cluster, dishonest), MemberSigner(cluster, DISHONEST)
        (key_file, _), (_, owner_key) = generate_key(cluster, "node.key"), generate_key(cluster, "owner.key")
        wait_for_blocks(cluster, 2)
        dishonest.kill()
        proxy.mode = "close"
        cluster.partition_members([SURVIVOR], list(range(SURVIVOR)))
        time.sleep(1)
        rotation = ["--config", dishonest.config_file, "--new-key-file", key_file, "--new-owner-key", owner_key]
        result = cluster.run_command("member", "rotate-keys", *rotation, "--timeout", "30s")
        require_value(result.returncode == 0, f"member rotate-keys: {result.stderr}")
        set_config_values(dishonest.config_file, key_file=key_file)
        wait_for_blocks(cluster, 14)
        with RawMember(dishonest.config_file) as member:
            seal_reply = member.fetch_cut(0, has_view=False)
        dishonest.start()
        require_value(
            cluster.wait_until_ready([dishonest], 30), "the dishonest member's node is ready with its new key"
        )
        submit_saved_payment(dishonest, "one-unit", f"member-{SURVIVOR}", 1)
        submit_saved_payment(cluster.members[0][0], "invoice-1", f"member-{SURVIVOR}", AMOUNT)
        dishonest.kill()
        with RawMember(dishonest.config_file) as member:
            reply = member.fetch_cut(0 if IS_CONTROL else SEAL_INDEX, has_view=True)
        if not IS_CONTROL:
            reply = replace_signatures(reply, MemberSigner(cluster, DISHONEST, key_file), old_signer)
        for member in range(SURVIVOR):
            kill_member(cluster, member)
        with RawMember(old_config_file) as member:
            member.answer_cut_request(seal_reply)
            member.answer_cut_request(reply)
        proxy.mode = "forward"
        wait_for_blocks(cluster, 7)
        balance = get_balance(survivor)
        print_log(
            "the survivor's saved and settled balances:", balance.get("saved_minor"), balance.get("settled_minor")
        )
        saved_amount = int(require_value(balance.get("saved_minor"), f"the survivor shows its balance, got {balance}"))
        require_value(saved_amount > DEPOSIT or not IS_CONTROL, "the survivor has applied the unchanged answer")
        for _ in range(2):
            result = cluster.run_command("settle", "--config", survivor.config_file, "--timeout", "15s")
            print_log("kupari settle --config:", result.returncode, result.stdout.strip(), result.stderr.strip())
            if wait_until(lambda: int(cluster.get_account(SURVIVOR)["settled_minor"]) == saved_amount, 8, 0.5):
                return None
        settled_amount = cluster.get_account(SURVIVOR)["settled_minor"]
        return f"the lone honest member cannot settle: its saved balance is {saved_amount}, and its settled balance {settled_amount}"


run_reproduction(reproduce_fault)
