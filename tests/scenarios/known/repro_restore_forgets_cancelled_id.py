# fixed:
# fixed: --trigger overflow
# fixed: --trigger rolling
"""After `kupari restore`, a retry of a cancelled id is paid.

`--trigger restart` (the default) kills every node, as a power loss does, and restores member 0.
`--trigger rolling` restarts the other members one at a time while member 0 is down.
`--trigger overflow` has one bulk request of 4,200 unfunded rows refused after the cancellation.
`--control` restores member 0 without any of these.
"""

from support.prelude import *


def reproduce_bug():
    trigger = None if IS_CONTROL else get_argument("--trigger", "restart")
    with create_cluster() as cluster:
        node, payee = cluster.nodes[:2]
        backup_directory = create_backup(cluster, node)
        process_after = format_time(time.time() + 8)
        require_value(
            node.submit_payment("cancelled", "member-1", 700, process_after=process_after).status == 202,
            "the payment is accepted",
        )
        require_value(cancel_payment(node, "cancelled").status == 200, "the cancellation gets 200")
        if trigger == "overflow":
            rows = [
                {
                    "id": f"row-{index}",
                    "payee": "member-2",
                    "amount_minor": str(2 * DEPOSIT),
                    "on_insufficient_funds": "refuse",
                }
                for index in range(4200)
            ]
            results = node.call_api("POST", "/v1/payments/bulk?wait=20s", rows, 30).body["data"]
            require_value(all(result["status"] == "refused" for result in results), "every row is refused")
        time.sleep(4)
        node.kill()
        if trigger == "restart":
            for other in cluster.nodes[1:]:
                other.kill()
            for other in cluster.nodes[1:]:
                other.start()
        for other in cluster.nodes[1:]:
            if trigger == "rolling":
                other.kill()
            start_member(cluster, other.member)
        restore_member(cluster, 0, backup_directory)
        time.sleep(4)
        response = node.submit_payment("cancelled", "member-1", 700, wait=12, process_after=process_after)
        print_log("retry:", response.status, response.body.get("status"), response.body.get("waiting_on"))
        if wait_until(lambda: "cancelled" in list_received_ids(payee), 3, 0.5):
            return f"with trigger {trigger}, the retry of an id whose cancellation got 200 got {response.status}, and the payee received it"


run_reproduction(reproduce_bug)
