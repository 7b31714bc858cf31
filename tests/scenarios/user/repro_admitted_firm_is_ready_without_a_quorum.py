"""A firm that is admitted but not yet in the committee counts itself toward the quorum.

The ledger stops before the firm's handover. Two of the four founders stop too, so no quorum of 3 exists.
The firm's `/readyz` stays 200 and its status is `ready`, but its next payment stays `pending`.
--control keeps the ledger running until the firm is in the committee of five, whose quorum is 4.
"""

import time

from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction, wait_until


def reproduce_bug():
    with Network(closing_window="120s", block_ms=1500) as network:
        firm = network.admit_firm("acme", [network[index] for index in range(3)])
        node = firm.nodes[0]
        firm.start()
        firm.require_ready()
        if IS_CONTROL:
            require_value(network.wait_for_committee(list(network.firms)), "the firm is in the committee")
            time.sleep(2)
        network.ledger.stop()
        firm.require_payment("first", "m0", 1)
        network[2].stop()
        network[3].stop()
        require_value(
            wait_until(lambda: not network[0].nodes[0].is_ready(), 15), "a founder reports the lack of a quorum"
        )
        if wait_until(lambda: node.call_api("GET", "/readyz")[0] == 503, 12, 0.5):
            return None
        status = node.get_status()
        print_log(
            "ready:", status["ready"], "connected_member_count:", status["member_status"]["connected_member_count"]
        )
        payment = node.submit_payment("second", "m0", 1, wait=5)[1]
        require_value(payment.get("status") == "pending", f"the payment is pending, not {payment}")
        return "/readyz is 200 with 2 of the 3 required endorsers running, and the next payment stays pending"


run_reproduction(reproduce_bug)
