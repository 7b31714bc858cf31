# fixed:
"""If a removed node "has the only intact data", the firm waits (docs/membership.md), also after a seal of its chain.

A trio closes its account, which seals its chain. It then publishes two addresses and one, and node 0 starts with an empty
disk while its siblings run. --control keeps the account open.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((3, 1, 1, 1, 1)) as network:
        firm = network[0]
        kept_node, removed_node, _ = firm.nodes
        firm.require_payment("paid", "m1", 5, metadata={"cost_center": "4711"})
        is_queued = lambda: removed_node.submit_payment("hold", "m1", 700, wait=0, hold=True)[0] == 202
        require_value(wait_until(is_queued, 30), "the hold is queued")
        if not IS_CONTROL:
            result = firm.run_command("close", "--yes")
            require_value(result.returncode == 0, f"close: {result.stderr}")
            require_value(wait_until(lambda: network.get_account(firm)["status"] == "closed", 60), "the seal ends")
            time.sleep(3)
        require_value(removed_node.get_payment("hold")[0] == 200, "the trio knows the hold")
        kept_node.wipe()
        firm.change_node_count(2)
        firm.change_node_count(1)
        kept_node.start()
        is_waiting = lambda: "removed node" in (kept_node.get_status().get("waiting_on") or "")
        is_serving = lambda: kept_node.get_payment("hold")[0] in (200, 404)
        require_value(wait_until(lambda: is_waiting() or is_serving(), 60), "node 0 waits or serves reads")
        if is_waiting():
            return None
        status, metadata = kept_node.get_payment("hold")[0], kept_node.get_payment("paid")[1].get("metadata")
        return f"node 0 has not waited: the hold gets {status}, and the saved payment has the metadata {metadata}"


run_reproduction(reproduce_bug)
