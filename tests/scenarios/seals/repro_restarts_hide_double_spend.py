# fixed:
# fixed: --power-loss
# fixed: --power-loss --relayed
"""A double spender keeps its bond if its saved batch pays no honest member, and every member that applied it restarts.

Members 5 and 6 of 7 are Byzantine. Member 5 signs two payments to member 6 at one index. Member 4 locks one and stops. The others apply
the other one and a later batch, and restart before it returns. With --control, they do not restart.
With --power-loss, they all stop at once, so none sees a link end.
With --relayed, member 4 is cut off from the honest members first, and the payer passes it more than a window of certified batches.
"""


from support.cluster import stop_process
from support.seals import *

PAYER, ACCOMPLICE, MAJORITY, RELAYED_COUNT = 5, 6, [0, 1, 2, 3], 20
# The audit's first pass starts at once. `--timeout 135` also covers its second and last one.
TIMEOUT_SECONDS = int(get_argument("--timeout", 12))


def reproduce_fault() -> str | None:
    options = ["--block-interval", "500ms", "--replicas", "1", "--settlement-interval", "9999h"]
    with ByzantineCluster(7, 2, options) as cluster:
        head = cluster.open_chain(PAYER)
        if "--relayed" in sys.argv:
            cluster.partition_members([4], MAJORITY)
            status = cluster.members[0][0].get_status
            require_value(wait_until(lambda: "member-4" in status()["member_status"]["absent_members"], 30), "a cut")
            for _ in range(RELAYED_COUNT):
                head = cluster.certify_batch(PAYER, head, [[ACCOMPLICE, 1]], [*MAJORITY, 4])
                cluster.send_command("send_certificate", batch=head, recipients=[*MAJORITY, 4])
        cluster.certify_batch(PAYER, head, [[ACCOMPLICE, 1]], [4])
        kill_member(cluster, 4)
        for amount in (2, 3):
            head = cluster.certify_batch(PAYER, head, [[ACCOMPLICE, amount]], MAJORITY)
            cluster.send_command("send_certificate", batch=head, recipients=MAJORITY)
        for member in MAJORITY:
            submit_saved_payment(cluster.members[member][0], "marker", "member-4", 1)
        for member in MAJORITY if "--power-loss" in sys.argv and not IS_CONTROL else []:
            stop_process(cluster.members[member][0].process)
        for member in [] if IS_CONTROL else MAJORITY:
            kill_member(cluster, member)
        cluster.partition_members()
        for node in cluster.nodes:
            node.start()
        require_value(cluster.wait_until_ready(cluster.nodes, 60), "every honest node is ready")
        if not wait_until(lambda: cluster.get_account(PAYER)["status"] == "slashed", TIMEOUT_SECONDS, 0.5):
            return f"{TIMEOUT_SECONDS} s after the return of member 4, the double spender is active and has its bond"
        return None


run_reproduction(reproduce_fault)
