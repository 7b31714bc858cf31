"""A standard client of the event stream misses no event across a restart of the member's nodes.

The client follows the HTML standard's parsing rules: each connection starts with an empty id buffer, and each
blank line copies that buffer to the last event id. It opens `?after=latest`, and reconnects while the member
has no leader. With --control, it reconnects only once the member is ready.
"""

import http.client
import json
import sys

sys.dont_write_bytecode = True
from support.outside import *


class EventSource:
    def __init__(self, node):
        self.node, self.last_event_id, self.received_ids, self.error_count = node, "", [], 0

    def read_connection(self, idle_timeout=3):
        """Reads one connection until it ends or is idle for `idle_timeout` seconds."""
        headers = {"Authorization": f"Bearer {self.node.token}"}
        if self.last_event_id:
            headers["Last-Event-ID"] = self.last_event_id
        connection = http.client.HTTPConnection("127.0.0.1", self.node.port, timeout=idle_timeout)
        fields = {"id": ""}
        try:
            connection.request("GET", "/v1/events/stream?after=latest", headers=headers)
            for line in connection.getresponse():
                name, _, value = line.decode().rstrip("\r\n").partition(":")
                if line.strip():
                    fields[name] = value.removeprefix(" ")
                else:
                    self.dispatch_event(fields)
                    fields = {"id": fields["id"]}
        except (OSError, http.client.HTTPException):
            pass
        connection.close()

    def dispatch_event(self, fields):
        self.last_event_id = fields["id"]
        self.error_count += fields.get("event") == "error"
        if fields.get("event") == "payment.received":
            self.received_ids.append(json.loads(fields["data"])["data"]["id"])


def reproduce_fault():
    with Cluster(options=["--block-interval", "1s"]) as cluster:
        payee_nodes, payer = cluster.members[0], cluster.members[2][0]
        source = EventSource(payee_nodes[0])
        source.read_connection()
        require_value(payer.submit_payment("leg-1", "member-0", 100, wait=20).status == 201, "leg-1 is saved")
        require_value(
            wait_until(lambda: source.read_connection() or source.received_ids, 20), "the stream delivers leg-1"
        )
        for node in payee_nodes:
            node.kill()
        require_value(payer.submit_payment("leg-2", "member-0", 100, wait=30).status == 201, "leg-2 is saved")
        payee_nodes[0].start()
        if not IS_CONTROL:
            require_value(wait_until(payee_nodes[0].get_status, 20), "the restarted node listens")
            source.read_connection(idle_timeout=20)
            print(
                f"after a connection without a leader: {source.error_count} error events, last event id {source.last_event_id!r}"
            )
        for node in payee_nodes:
            node.start()
        require_value(cluster.wait_until_ready(payee_nodes, 60), "the payee is ready again")
        require_value(wait_until(lambda: "leg-2" in list_received_ids(payee_nodes[0]), 30), "the feed has leg-2")
        require_value(payer.submit_payment("leg-3", "member-0", 100, wait=20).status == 201, "leg-3 is saved")
        wait_until(lambda: source.read_connection() or "leg-3" in source.received_ids, 10)
        if source.received_ids != ["leg-1", "leg-2", "leg-3"]:
            return f"the stream delivered {source.received_ids}, but the feed has {list_received_ids(payee_nodes[0])}"


report_verdict(reproduce_fault)
