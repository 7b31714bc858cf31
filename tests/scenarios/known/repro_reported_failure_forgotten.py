# fixed:
# fixed: --lookup
"""A member without a quorum reports an id as expired, loses every disk, and then pays a delayed request with that id.

The answer is that to the submission, as when the console dismisses a payment. With `--lookup`, it is that to a later lookup,
check, search or request for events.
`--control` keeps the member connected.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        nodes = cluster.members[0]
        node = require_value(cluster.find_leader(0), "member 0 has a leader")
        submit_saved_payment(node, "earlier", "member-1", 1)
        if not IS_CONTROL:
            cluster.partition_members([0], [1, 2, 3])
            is_isolated = lambda: get_member_status(node).get("connected_member_count") == 1
            require_value(wait_until(is_isolated, 30), "member 0 is cut off")

        def get_reported_status():
            """Returns the status that the member reports for the id, or `withheld` if it waits for a backup."""
            body = node.submit_payment("dismissed", "member-1", 7, wait=3, expires_at=format_time(0)).body
            if "--lookup" in sys.argv:
                row = {"id": "dismissed", "payee": "member-1", "amount_minor": "7"}
                reads = [node.call_api("GET", path) for path in ("/v1/events", "/v1/payments")]
                reads.append(node.call_api("POST", "/v1/payment-checks", [row]))
                if any("'expired'" in str(read.body) for read in reads):
                    return "expired"
                body = node.call_api("GET", "/v1/payments/dismissed").body
            if "to back up" in body.get("detail", ""):
                return "withheld"
            return body.get("status") == "expired" and "expired"

        if require_value(wait_until(get_reported_status, 30), "the payment expires") == "withheld":
            require_value(not IS_CONTROL, "a connected member answers")
            cluster.partition_members()
            require_value(wait_until(lambda: get_reported_status() == "expired", 60), "a quorum backs up the expiry")
        kill_member(cluster, 0)
        for sibling in nodes:
            sibling.replace_disk()
        cluster.partition_members()
        start_member(cluster, 0)

        def submit_delayed_request():
            status = node.submit_payment("dismissed", "member-1", 7, wait=5).body.get("status")
            return status in (*PAID_STATUSES, "expired") and status

        if require_value(wait_until(submit_delayed_request, 60), "the delayed request finishes") != "expired":
            return "the id was reported as expired, and is paid after the loss of every disk"


run_reproduction(reproduce_bug)
