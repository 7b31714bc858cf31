"""A node finds a corrupt history entry that its own log can recreate, leaves it damaged, and then overwrites that log.

A pair runs on one node. One byte of its newest history is inverted, and a search finds it. `kupari verify` reports "intact". After more
payments the entry is lost for good: the feed and the id get 503, backups fail, and the returning sibling never rejoins.
`--control` restarts the node once it has found the damage, which recreates the entry.
"""

from support.operator_commands import *
from support.storage import fill_history, submit_bulk


def reproduce_bug():
    with create_cluster(replica_count=2) as cluster:
        node, sibling = cluster.members[0]
        sibling.kill()
        require_value(
            wait_until(lambda: node.submit_payment("first", "member-1", 1, wait=2).status == 201, 30),
            "node 0 pays alone",
        )
        submit_bulk(node, "recent", 1000)
        history_file = os.path.join(node.data_directory, "history")
        require_value(wait_until(lambda: os.path.getsize(history_file) > 200_000, 10), "the history is written")
        invert_byte(history_file, os.path.getsize(history_file) // 2)

        def has_found_damage():
            node.call_api("GET", "/v1/payments?id=recent-500", timeout=10)
            return "history is corrupt" in read_log(node)

        require_value(wait_until(has_found_damage, 15, 0.5), "the node finds the damage")
        verification = cluster.run_command("verify", "--config", node.config_file)
        print_log(f"verify exits with {verification.returncode}; warnings: {node.get_status().get('warnings')}")
        if IS_CONTROL:
            node.kill()
            node.start()
        time.sleep(3)
        # A node with an unrepaired entry pays, but is not ready.
        require_value(
            wait_until(lambda: node.submit_payment("second", "member-1", 1, wait=2).status in (200, 201), 30),
            "node 0 pays after it has found the damage",
        )
        if not wait_until(node.is_ready, 30):
            return f"node 0 has not recreated the entry, and waits on {node.get_status().get('waiting_on')}"
        fill_history(node)
        node.kill()
        node.start()
        sibling.start()
        if not wait_until(lambda: sibling.is_ready() and node.read_feed(), 25, 0.5):
            return (
                f"verify exited with {verification.returncode}; after a restart, recent-500 is "
                f"{node.get_payment_status('recent-500')}, the feed is {'readable' if node.read_feed() else 'unreadable'}, "
                f"and the sibling waits on {sibling.get_status().get('waiting_on')}"
            )


run_reproduction(reproduce_bug)
