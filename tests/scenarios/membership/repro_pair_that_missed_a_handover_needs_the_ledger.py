# fixed:
# fixed: --replaced-key
"""A member that missed a handover "catches up from a peer while the ledger is down" (internals/handover.md, "Members that missed it").

m3 has two nodes, and is stopped while m4 leaves. The ledger then fails, and both nodes start with intact disks.
With --replaced-key, m0 replaces its node key instead, and nobody leaves. With --control, there is no handover.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((1, 1, 1, 2, 1), closing_window="600s") as network:
        pair = network[3]
        pair.require_payment("earlier", "m0", 1)
        time.sleep(1)
        pair.stop()
        if not IS_CONTROL and "--replaced-key" in sys.argv:
            network[0].rotate_keys()
            network[0].stop()
            network[0].start()
            network[0].require_ready()
            require_value(network.wait_for_committee(network.firms), "the handover ends")
        elif not IS_CONTROL:
            network[4].require_owner_command("leave", "--yes")
            require_value(network.wait_for_committee(["m0", "m1", "m2", "m3"]), "m4 is out of the committee")
        network[0].require_payment("meanwhile", "m3", 3)
        network.ledger.stop()
        pair.start()
        if pair.pay("later", "m0", 1, timeout=40):
            return None
        reasons = [node.get_status().get("waiting_on") for node in pair.nodes]
        network[0].require_payment("others-pay", "m1", 1)
        network.ledger.start()
        require_value(pair.pay("later", "m0", 1), "the pair pays once the ledger is back")
        return f"the other members pay, but the pair waits for the ledger's return: {reasons}"


run_reproduction(reproduce_bug)
