"""A node that reports ready after a restart of all its member's nodes accepts the next payment.

With --control, the script waits 1 s before it pays.
"""

from support.ledger_network import *

RESTART_COUNT = 20


def reproduce_fault():
    with Network() as network:
        nodes = network.members[0]
        for index in range(RESTART_COUNT):
            for node in nodes:
                node.kill()
            for node in nodes:
                node.start()
            require_value(wait_until(nodes[0].is_ready, 30, 0), "member 0 is ready")
            time.sleep(IS_CONTROL)
            response = nodes[0].submit_payment(f"payment-{index}", "member-1", 1, wait=15)
            if "recovery after a restart" in response.body.get("detail", ""):
                return f"after restart {index}, a ready node answered {response.body}"


run_reproduction(reproduce_fault)
