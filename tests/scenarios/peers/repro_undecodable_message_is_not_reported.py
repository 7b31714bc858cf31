"""A node counts each message that it cannot decode, and warns once of their sender. It keeps paying."""

from peer_messages import *

UNKNOWN_MESSAGE, MESSAGE_COUNT = bytes([255]), 3


def reproduce_fault():
    with RawCluster(4, ["--block-interval", "1s"]) as cluster:
        node = cluster.members[0][0]
        submit_saved_payment(node, "before", "member-1", 1)

        def is_counted():
            lines = node.call_api("GET", "/metrics").raw.decode().splitlines()
            counts = [int(line.split()[-1]) for line in lines if 'messages_total{type="undecodable"}' in line]
            # The link of the dishonest member may not be open yet.
            cluster.send_messages([0], UNKNOWN_MESSAGE)
            return sum(counts) >= MESSAGE_COUNT

        if not wait_until(is_counted, 30, 0.2):
            return "no metric counts the undecodable messages"
        submit_saved_payment(node, "after", "member-1", 1)
        warnings = [line for _, line in cluster.list_log_lines("malformed message") if "WARN" in line]
        return None if len(warnings) == 1 else f"expected one warning, found {warnings}"


run_reproduction(reproduce_fault)
