# fixed:
# fixed: --claim
"""A pair that is reduced to one address must not report a rollback if the removed node never wrote alone.

Node 0 fails and is declared lost, and node 1 pays alone. Its data then becomes that of the only address.
With `--claim`, nobody is declared lost: member 3 is down, node 1 is stopped first, and node 0 is stopped while its
takeover waits for the next block. `--control` keeps node 0 instead of node 1, or with `--claim` lets the takeover finish.
"""

import json

from support.prelude import *


def remove_second_address(cluster, kept_node):
    node = cluster.members[0][0]
    if kept_node is not node:
        shutil.rmtree(node.data_directory)
        os.rename(kept_node.data_directory, node.data_directory)
    addresses = json.loads(pathlib.Path(cluster.root_directory, "net", "addresses.json").read_text())
    del addresses["member-0"][1]
    path = pathlib.Path(cluster.root_directory, "reduced-addresses.json")
    path.write_text(json.dumps(addresses))
    config_path = pathlib.Path(node.config_file)
    config_path.write_text(config_path.read_text().removeprefix("lost_replicas = [1]\n"))
    set_config_values(node.config_file, address_book_file=str(path))
    os.remove(os.path.join(node.data_directory, "network.json"))
    return node


def stop_during_takeover(cluster):
    kept_node, removed_node = cluster.members[0]
    kill_member(cluster, 3)
    wait_for_next_block(cluster)
    removed_node.kill()
    kept_node.call_api("GET", "/v1/balance", timeout=1)
    require_value(
        wait_until(lambda: str(kept_node.get_status().get("waiting_on")).startswith("the ledger to let"), 30),
        "the takeover waits for a block",
    )
    if IS_CONTROL:
        require_value(cluster.wait_until_ready([kept_node], 40), "node 0 writes alone")
    time.sleep(2)
    kept_node.kill()
    wait_for_next_block(cluster)
    start_member(cluster, 3)
    return kept_node


def stop_sole_survivor(cluster):
    lost_node = cluster.members[0][int(IS_CONTROL)]
    lost_node.kill()
    kept_node = cluster.members[0][1 - lost_node.replica]
    require_value(wait_until(lambda: kept_node.get_node_status().get("single_node"), 30), "the survivor takes over")
    cluster.declare_node_lost(lost_node)
    require_value(cluster.wait_until_ready([kept_node], 40), "the survivor is ready")
    submit_saved_payment(kept_node, "saved", "member-1", 1)
    require_value(not list_events(kept_node, "member.rolled_back"), "the declaration is no rollback")
    kept_node.kill()
    return kept_node


def reproduce_bug():
    is_claim = "--claim" in sys.argv
    with create_cluster(replica_count=2, block_interval="5s" if is_claim else "500ms") as cluster:
        fields = {"process_after": format_time(time.time() + 3600)}
        response = cluster.members[0][0].submit_payment("scheduled", "member-1", 5, **fields)
        require_value(response.status == 202, f"the payment is queued, got {response.body}")
        node = remove_second_address(
            cluster, stop_during_takeover(cluster) if is_claim else stop_sole_survivor(cluster)
        )
        node.start()
        require_value(cluster.wait_until_ready([node], 60), "the only node is ready within 60 s")
        waiting_on = get_payment(node, "scheduled").get("waiting_on")
        if list_events(node, "member.rolled_back"):
            return f"the member reports a rollback although nothing is lost, and its payment waits on {waiting_on}"
        return None


run_reproduction(reproduce_bug)
