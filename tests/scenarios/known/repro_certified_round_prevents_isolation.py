"""Fewer than a third of the members must not stop the others' payments by having their own isolated batches certified.

A fork leaves member 0 without an inflow of two Byzantine payers, as in seals/repro_fork_stops_all_payments.py. One keeps submitting a batch
that spends it. The other is bundled apart for conflicting skips, and a third member endorses only those bundles. Their certificates lack
member 0, and reset every aggregator's count of failed rounds. With --control, no further skip follows that batch. With --no-partition,
member 0 stays connected during the seal. --members N changes the size of the network from 16. Needs the package py_arkworks_bls12381.
"""

import hashlib
import hmac
import json
import struct
import threading
import tomllib

from py_arkworks_bls12381 import G1Point, Scalar
from support.byzantine_script import start_script
from support.prelude import *
from support.seals import ByzantineCluster, get_balance, wait_for_payments

MEMBER_COUNT = int(get_argument("--members", 16))
SPENDER, SKIPPER, ENDORSER, FORKER = (MEMBER_COUNT - offset for offset in range(1, 5))
DURATION_SECONDS, MAX_FINALITY_SECONDS = int(get_argument("--duration", 25)), 5
SHARE_DELAY_SECONDS = float(get_argument("--share-delay", 0.04))
WARM_UP_INDEX = 12
BUNDLE_TAG, ENDORSE_TAG, SKIP_HEADER_BYTES = 2, 3, 138
ENDORSEMENT_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


def compute_digest(domain, data):
    return hashlib.sha256(bytes([domain]) + data).digest()


def derive_endorsement_key(seed):
    """Implements KeyGen of draft-irtf-cfrg-bls-signature-04."""
    key_material = compute_digest(11, struct.pack("<I", 11) + b"endorsement" + seed)
    key = hmac.digest(hashlib.sha256(b"BLS-SIG-KEYGEN-SALT-").digest(), key_material + b"\0", "sha256")
    first_block = hmac.digest(key, b"\0\x30\x01", "sha256")
    return Scalar.from_be_bytes_mod_order((first_block + hmac.digest(key, first_block + b"\0\x30\x02", "sha256"))[:48])


def read_network_id(cluster):
    return bytes.fromhex(
        json.loads(pathlib.Path(cluster.nodes[0].data_directory, "network.json").read_text())["network_id"]
    )


def list_next_aggregators(cluster):
    """Returns the honest members in the order of their next turns."""
    network_id, turn = read_network_id(cluster), int(time.time() // 10) % MEMBER_COUNT
    order = sorted(range(MEMBER_COUNT), key=lambda member: compute_digest(12, network_id + struct.pack("<H", member)))
    return [member for member in order[turn:] + order[:turn] if member in cluster.honest_members]


class SelectiveEndorser:
    """Plays ENDORSER, which endorses only bundles whose single batch is a skip of SKIPPER."""

    def __init__(self, cluster):
        node = cluster.members[ENDORSER][0]
        key_file = tomllib.loads(pathlib.Path(node.config_file).read_text())["key_file"]
        self.key = derive_endorsement_key(bytes.fromhex(pathlib.Path(key_file).read_text()))
        self.process = start_script("--raw", node.config_file)
        self.network_id, self.headers, self.aggregators, self.endorsed_index = read_network_id(cluster), {}, {}, 0
        threading.Thread(target=self.read_bundles, daemon=True).start()

    def read_bundles(self):
        prefix = struct.pack("<BIHH", BUNDLE_TAG, 1, 0xFFFF, SKIPPER)
        for line in self.process.stdout:
            sender, message = line.split()[0], bytes.fromhex(line.split()[1])
            if message.startswith(prefix):
                header = message[5 : 5 + SKIP_HEADER_BYTES]
                (index,) = struct.unpack_from("<Q", header, 4)
                self.headers[index] = header
                self.aggregators.setdefault(index, set()).add(sender)

    def endorse_skip(self, index, aggregator_count):
        """Waits until `aggregator_count` aggregators have bundled the skip at `index`, and sends each a share."""
        if not wait_until(lambda: index in self.aggregators, 10, 0.005):
            return
        wait_until(lambda: len(self.aggregators[index]) >= aggregator_count, 0.3, 0.005)
        time.sleep(SHARE_DELAY_SECONDS)
        root = compute_digest(10, struct.pack("<H", 1) + compute_digest(2, self.headers[index]))
        point = G1Point.hash_to_curve(compute_digest(4, self.network_id + bytes(8) + root), ENDORSEMENT_TAG)
        share = bytes([ENDORSE_TAG]) + root + bytes((point * self.key).to_compressed_bytes())
        for aggregator in list(self.aggregators[index]):
            print(aggregator, share.hex(), file=self.process.stdin, flush=True)
        self.endorsed_index = index


def submit_batch(cluster, batch, recipients, interval_ms=3_600_000):
    cluster.send_command("start_submitting_batch", batch=batch, recipients=recipients, interval_ms=interval_ms)


def fork_chain(cluster):
    head, recipients = cluster.open_chain(FORKER), cluster.honest_members[1:]
    cluster.certify_batch(FORKER, head, [], [0])
    payment = cluster.certify_batch(FORKER, head, [[SPENDER, 1], [SKIPPER, 1], [0, 1]], recipients)
    skip = cluster.certify_batch(FORKER, payment, [], recipients)
    conflicting_batch = cluster.send_command("sign_batch", payer=FORKER, batch=head, payments=[[ENDORSER, 1]])
    has_partition = "--no-partition" not in sys.argv
    if has_partition:
        cluster.partition_members([0], recipients)
    cluster.send_command("close_account", sender=FORKER)
    cluster.send_command("submit_locks", sender=FORKER, locks=[conflicting_batch])
    time.sleep(1.5 if has_partition else 2.7)
    cluster.send_command("send_certificate", batch=skip, recipients=recipients)
    require_value(
        wait_until(lambda: cluster.send_command("get_account", member=FORKER)["reporter_count"] is None, 30),
        "the seal ends",
    )
    time.sleep(1)
    cluster.partition_members()
    require_value(cluster.wait_until_ready(cluster.nodes, 30), "all honest nodes are ready")


def submit_skips(cluster, endorser, head, spending_batch, stop_event):
    """Keeps the next skip of SKIPPER queued at every aggregator. A sibling of each certified skip keeps the payer isolated."""
    index, recipients = 2, cluster.honest_members[1:]
    while not stop_event.is_set() and not (IS_CONTROL and index == WARM_UP_INDEX):
        sibling, head = (cluster.send_command("sign_batch", payer=SKIPPER, batch=head, payments=[]) for _ in range(2))
        index += 1
        # Only the certificates of the selected aggregator replace every member's recent signers.
        aggregators = recipients if index >= WARM_UP_INDEX else list_next_aggregators(cluster)[:1]
        time.sleep(0.5 if index == WARM_UP_INDEX else 0)
        submit_batch(cluster, head, aggregators)
        endorser.endorse_skip(index, len(aggregators))
        time.sleep(0.05)
        submit_batch(cluster, sibling, recipients)
        if index == WARM_UP_INDEX:
            time.sleep(0.2)
            submit_batch(cluster, spending_batch, recipients, 20)


def measure_finality(nodes, endorser):
    latencies, deadline = [], time.monotonic() + DURATION_SECONDS
    while (start := time.monotonic()) < deadline:
        is_saved = wait_for_payments(nodes, f"round-{len(latencies)}", max(deadline - start, MAX_FINALITY_SECONDS + 1))
        latencies.append(round(time.monotonic() - start, 1))
    summary = f"{len(latencies)} rounds of three honest payments, the slowest {sorted(latencies)[-5:]} s; the last was saved: {bool(is_saved)}"
    print_log(summary, "endorsed_index:", endorser.endorsed_index)
    return summary if max(latencies) > MAX_FINALITY_SECONDS else None


def reproduce_bug():
    options = ["--block-interval", "3s", "--replicas", "1", "--deposit", str(DEPOSIT), "--settlement-interval", "9999h"]
    cluster = ByzantineCluster(MEMBER_COUNT, (MEMBER_COUNT - 1) // 3, options)
    # Member 0 does not bundle the batch, so payers get through around its turn. That turn must not be soon.
    while 0 not in list_next_aggregators(cluster)[-2:]:
        shutil.rmtree(cluster.root_directory)
        cluster = ByzantineCluster(MEMBER_COUNT, (MEMBER_COUNT - 1) // 3, options)
    cluster.byzantine_members.remove(ENDORSER)
    with cluster:
        nodes, recipients = cluster.nodes[1:4], cluster.honest_members[1:]
        cluster.send_command("set_endorsing", value=False)
        heads = {payer: cluster.open_chain(payer) for payer in (SPENDER, SKIPPER)}
        fork_chain(cluster)
        require_value(wait_for_payments(nodes, "before", 20), "the honest members pay after the seal")
        require_value(int(get_balance(cluster.nodes[0])["saved_minor"]) == DEPOSIT, "member 0 lacks the forked payment")
        head = cluster.certify_batch(SKIPPER, heads[SKIPPER], [[ENDORSER, DEPOSIT + 1]], recipients)
        cluster.send_command("send_certificate", batch=head, recipients=recipients)
        batch = cluster.send_command(
            "sign_batch", payer=SPENDER, batch=heads[SPENDER], payments=[[ENDORSER, DEPOSIT + 1]]
        )
        endorser, stop_event = SelectiveEndorser(cluster), threading.Event()
        thread = threading.Thread(target=submit_skips, args=(cluster, endorser, head, batch, stop_event), daemon=True)
        try:
            time.sleep(2)
            thread.start()
            require_value(wait_until(lambda: endorser.endorsed_index >= WARM_UP_INDEX, 60), "the skips are certified")
            time.sleep(0.5)
            return measure_finality(nodes, endorser)
        finally:
            stop_event.set()
            thread.join()
            endorser.process.kill()
            endorser.process.wait()


run_reproduction(lambda: retry_setup(reproduce_bug))
