# fixed:
# fixed: --truncated-log
"""If the removed node of a pair "has the only data, the remaining one waits" (docs/membership.md), and one disk per
member may come back old without a loss (docs/fault-model.md, assumption 3).

Both nodes store a hold, and the pair is reduced to one node. Node 0 then starts from an earlier copy of its directory.
With --truncated-log, its log files have lost their last bytes instead. --control gives it an empty disk, which makes it wait.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((2, 1, 1, 1)) as network:
        firm = network[0]
        kept_node, removed_node = firm.nodes
        firm.require_payment("earlier", "m1", 5)
        old_directory = firm.directory / "old-data"
        shutil.copytree(kept_node.data_directory, old_directory)
        require_value(kept_node.submit_payment("hold", "m1", 700, wait=0, hold=True)[0] == 202, "the hold is queued")
        firm.change_node_count(1)
        firm.kill()
        removed_node.kill()
        if IS_CONTROL:
            kept_node.wipe()
        elif "--truncated-log" in sys.argv:
            for path in kept_node.data_directory.glob("log-[01]"):
                if b"hold" in (contents := path.read_bytes()):
                    os.truncate(path, contents.index(b"hold"))
        else:
            kept_node.wipe()
            shutil.copytree(old_directory, kept_node.data_directory)
        kept_node.start()
        is_waiting = lambda: "removed node" in (kept_node.get_status().get("waiting_on") or "")
        require_value(wait_until(lambda: is_waiting() or kept_node.is_ready(), 60), "node 0 waits or is ready")
        if not firm.wait_until_ready(5):
            require_value(is_waiting(), "node 0 still waits for the removed node's directory")
            return None
        status = kept_node.get_payment("hold")[0]
        print_log("lookup:", status, "rollbacks:", firm.list_events("member.rolled_back"))
        if status == 404:
            return "node 0 rolled back without lost_replicas = [1], and the hold that got 202 is gone"


run_reproduction(reproduce_bug)
