"""One member cannot stop the others' payments, and no honest member bans another.

The dishonest member sends each honest member one BundleNotice that asks it to relay a shard of 8 MiB + 8 KiB to other honest members.
It goes on endorsing every bundle. The honest members then pay each other. With --control, the shard has 8 MiB.
--members N changes the size of the network from 4.
"""

import concurrent.futures
import sys
import time

sys.dont_write_bytecode = True
from support.dishonest_member import IS_CONTROL, DishonestCluster, print_log, require_value, run_reproduction

MEMBER_COUNT = int(sys.argv[sys.argv.index("--members") + 1]) if "--members" in sys.argv else 4
SHARD_BYTES = (8 << 20) + (0 if IS_CONTROL else 8 << 10)
RECIPIENTS_PER_NOTICE = 3
PAYMENT_TIMEOUT = 30


def pay_in_ring(cluster, prefix):
    """Returns the status of one payment of each honest member after at most PAYMENT_TIMEOUT seconds."""

    def submit_payment(payer):
        deadline, payee = time.monotonic() + PAYMENT_TIMEOUT, (payer + 1) % len(cluster.honest_members)
        while True:
            response = cluster.members[payer][0].submit_payment(f"{prefix}-{payer}", f"member-{payee}", 100, wait=2)
            if response.status == 201 or time.monotonic() > deadline:
                return response.body.get("code") or response.body["status"]
            time.sleep(0.1)

    with concurrent.futures.ThreadPoolExecutor(MEMBER_COUNT) as executor:
        return list(executor.map(submit_payment, cluster.honest_members))


def list_bans(cluster):
    bans = []
    for node in cluster.nodes:
        with open(node.log_file) as log_file:
            bans += [
                f"node {node.name}: {line[line.index('ignoring') :].strip()}"
                for line in log_file
                if "ignoring a faulty member" in line
            ]
    return bans


def reproduce_fault():
    with DishonestCluster(MEMBER_COUNT, ["--block-interval", "1s"]) as cluster:
        cluster.append_batch(0)
        require_value(set(pay_in_ring(cluster, "before")) == {"saved"}, "payments are saved before the notices")
        notice_count = 0
        for relay in cluster.honest_members:
            others = [member for member in cluster.honest_members if member != relay]
            for start in range(0, len(others), RECIPIENTS_PER_NOTICE):
                cluster.send_command(
                    "send_relay_task",
                    peer=relay,
                    recipients=others[start : start + RECIPIENTS_PER_NOTICE],
                    shard_bytes=SHARD_BYTES,
                )
                notice_count += 1
                time.sleep(0.7)
        time.sleep(3)
        statuses, bans = pay_in_ring(cluster, "after"), list_bans(cluster)
        print_log("statuses:", statuses, "bans:", *bans[:6])
        if set(statuses) != {"saved"}:
            return f"after {notice_count} notices the honest members logged {len(bans)} bans, and their payments are {statuses} after {PAYMENT_TIMEOUT} s"


run_reproduction(reproduce_fault)
