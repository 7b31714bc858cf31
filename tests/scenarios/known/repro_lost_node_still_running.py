"""One node of a pair is declared lost while it runs, so both nodes act as the member.

Clients send each id to both nodes, as a retry does, and also different ids to each. The script checks the bond, that no id is paid
twice, and that no id is paid after its cancellation got 404. `--control` kills the node before it is declared lost.
`--restart` restarts node 0 every 3 s, so that the chain changes its signer repeatedly, and then closes the account while both run.
"""

import collections
import threading

from support.prelude import *


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        nodes, payee = cluster.members[0], cluster.members[1][0]
        submit_saved_payment(nodes[0], "before", "member-1", 1)
        if IS_CONTROL:
            nodes[1].kill()
        cluster.declare_node_lost(nodes[1])
        cluster.wait_until_ready(nodes[:1], 20)
        start, outcomes, saved_ids, cancelled_ids = time.time(), collections.Counter(), set(), set()

        def send_payments(node, prefix):
            while time.time() - start < 25:
                payment_id = f"{prefix}-{int((time.time() - start) * 4)}"
                response = node.submit_payment(payment_id, "member-1", 10, wait=1)
                outcomes[
                    node.name,
                    response.status,
                    str(response.body.get("waiting_on") or response.body.get("detail") or response.body.get("status"))[
                        :90
                    ],
                ] += 1
                if response.status == 201:
                    saved_ids.add(payment_id)
                    if prefix != "shared" and nodes[1 - node.replica].call_api(
                        "POST", f"/v1/payments/{payment_id}/cancel"
                    ).status in (200, 404):
                        cancelled_ids.add(payment_id)
                time.sleep(0.25 - (time.time() - start) % 0.25)

        threads = [
            threading.Thread(target=send_payments, args=(node, prefix))
            for node in nodes
            for prefix in ("shared", node.name)
        ]
        for thread in threads:
            thread.start()
        while "--restart" in sys.argv and time.time() - start < 20:
            time.sleep(3)
            nodes[0].kill()
            nodes[0].start()
        for thread in threads:
            thread.join()
        if "--restart" in sys.argv:
            close_account(cluster, 0)
            require_value(wait_until(lambda: cluster.get_account(0)["status"] != "closing", 30), "the seal ends")
        nodes[1].kill()
        cluster.wait_until_ready(nodes[:1], 40)
        time.sleep(8)
        for outcome, count in sorted(outcomes.items()):
            print_log(count, outcome)
        received_counts, account = collections.Counter(list_received_ids(payee)), cluster.get_account(0)
        for node in nodes:
            print_log(node.name, {name: node.get_status().get(name) for name in ("ready", "waiting_on", "warnings")})
        print_log(
            f"status={account['status']} bond_minor={account['bond_minor']} received_count={sum(received_counts.values())}"
        )
        require_value(saved_ids, "some payment is saved")
        violations = {
            "slashed": account["status"] == "slashed",
            "ids paid twice": sum(count > 1 for count in received_counts.values()),
            "ids paid although a cancellation got 200 or 404": len(cancelled_ids & set(received_counts)),
            "saved ids that the payee lacks": len(saved_ids - set(received_counts)),
        }
        return str(violations) if any(violations.values()) else None


run_reproduction(reproduce_bug)
