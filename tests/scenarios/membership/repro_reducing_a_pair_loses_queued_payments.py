"""A `queued` payment is durable, and the nodes may restart "in any order" after `--change-node-count` (docs/membership.md).

A pair becomes one node. Node 0 restarts first, and a client schedules a payment on node 1 meanwhile. Node 1 stops last.
No disk is lost. With --control, node 1 stops first, and the client schedules the payment on node 0.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((2, 1, 1, 1)) as network:
        firm = network[0]
        firm.require_payment("earlier", "m1", 5)
        (removed_node,), (kept_node,) = firm.change_node_count(1), firm.nodes
        first_node, second_node = (removed_node, kept_node) if IS_CONTROL else (kept_node, removed_node)
        first_node.stop()
        due_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 3600))

        def schedule_payment():
            return second_node.submit_payment("scheduled", "m1", 700, wait=0, process_after=due_time)[0] == 202

        if not wait_until(schedule_payment, 20):
            require_value(not IS_CONTROL, "node 0 accepts the payment")
            print_log("the removed node accepts no payment, so none can be lost")
            return None
        print_log(f"node {second_node.replica} answered 202 queued")
        kept_node.stop()
        kept_node.start()
        firm.wait_until_ready(20)
        removed_node.stop()
        status, body = wait_until(lambda: (it := kept_node.get_payment("scheduled"))[0] in (200, 404) and it, 20) or (
            0,
            {},
        )
        require_value(status, f"node 0 answers a lookup: {kept_node.get_status().get('waiting_on')}")
        print_log("lookup:", status, body.get("status"), "rollbacks:", firm.list_events("member.rolled_back"))
        if status == 404:
            return "the scheduled payment that was answered with 202 is gone after the manual's procedure"


run_reproduction(reproduce_bug)
