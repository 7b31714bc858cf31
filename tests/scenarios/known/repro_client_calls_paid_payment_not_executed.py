"""`MemberClient::call` returns an error with `is_outcome_unknown() == false` for a payment that is then paid.

Both nodes are killed while one holds the request, and stay down for the retry timeout. `--control` kills them before the call.
"""

from support.client_calls import *


def reproduce_bug():
    probe_path = find_example("member_client_probe")
    with create_cluster(replica_count=2) as cluster:
        nodes = cluster.members[0]
        cluster.partition_members([0], [1, 2, 3])
        time.sleep(1)
        if IS_CONTROL:
            kill_member(cluster, 0)
        probe = subprocess.Popen(
            [probe_path, nodes[0].token, "invoice-1", *map(get_url, nodes)], stdout=subprocess.PIPE, text=True
        )
        if not IS_CONTROL:
            require_value(
                wait_until(lambda: nodes[0].get_payment_status("invoice-1") in ("queued", "pending"), 10),
                "the payment is accepted",
            )
            kill_member(cluster, 0)
        output = probe.communicate(timeout=60)[0].strip()
        cluster.partition_members()
        start_member(cluster, 0)
        is_paid = wait_until(lambda: nodes[0].get_payment_status("invoice-1") in PAID_STATUSES, 5)
        print(f"{output}, is_paid={bool(is_paid)}")
        require_value(output.startswith("is_outcome_unknown"), "the call fails")
        if output == "is_outcome_unknown=false" and is_paid:
            return "the error says that the call was not executed, and its payment is saved"


run_reproduction(reproduce_bug)
