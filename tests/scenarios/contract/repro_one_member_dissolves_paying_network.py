"""The ledger must not dissolve a network in which a quorum keeps certifying payments.

Member 2 of 4 is offline. Dishonest member 3 endorses every bundle, asks to leave, and never says that it is ready for the handover.
Members 0 and 1 pay each other every second, and each payment is saved and settled. After two closing windows, member 3 dissolves the network.

--control: member 2 stays online.
"""

from support.seals import *

DISHONEST, OFFLINE, CLOSING_WINDOW_BLOCKS = 3, 2, 20


def reproduce_fault():
    options = ["--block-interval", "1s", "--settlement-interval", "5s", "--replicas", "1"]
    with ByzantineCluster(4, 1, [*options, "--closing-window", f"{CLOSING_WINDOW_BLOCKS}s"]) as cluster:
        member_options = ["--yes", "--config", cluster.members[DISHONEST][0].config_file, "--timeout", "20s"]
        if not IS_CONTROL:
            kill_member(cluster, OFFLINE)
        result = cluster.run_command("member", "leave", *member_options)
        require_value(result.returncode == 0, f"member leave: {result.stderr}")
        end_height, payment_count = cluster.get_height() + 2 * CLOSING_WINDOW_BLOCKS + 3, 0
        while cluster.get_height() < end_height:
            for payer, payee in [(0, 1), (1, 0)]:
                submit_saved_payment(
                    cluster.members[payer][0], f"payment-{payment_count}", f"member-{payee}", 1 + payer
                )
                payment_count += 1
            time.sleep(1)
        status = cluster.members[0][0].get_payment_status(f"payment-{payment_count - 20}")
        require_value(status == "settled", f"a payment of 10 s ago is settled, got {status}")
        print_log(f"{payment_count} payments were saved since the request to leave")
        result = cluster.run_command("member", "dissolve", *member_options)
        print_log("kupari member dissolve:", result.returncode, result.stdout.strip(), result.stderr.strip())
        wait_for_blocks(cluster, 2)
        statuses = [cluster.get_account(member)["status"] for member in cluster.honest_members]
        if set(statuses) == {"active"}:
            return None
        response = cluster.members[0][0].submit_payment("after", "member-1", 1, wait=5)
        print_log(
            "a further payment:", response.status, {key: response.body.get(key) for key in ("status", "code", "reason")}
        )
        return f"one member dissolved a network that had just saved {payment_count} payments: the honest accounts are {statuses}"


run_reproduction(reproduce_fault)
