# fixed:
# fixed: --approval
"""The creation of a token that timed out on a paused follower takes effect after the client has revoked that name.

With --approval, an approval that timed out applies to a payment that a later revocation has suspended.
The start of a pipelined request keeps the follower from reading the end of the connection, as a starved thread does.
"""

import contextlib
import socket
import sys

from access_steps import *


@contextlib.contextmanager
def abandon_request(node, path, body=""):
    """Sends a request to the paused `node`, which resumes and answers it when the block ends."""
    with socket.create_connection(("127.0.0.1", node.port), timeout=30) as connection:
        node.pause()
        head = f"POST {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {node.token}\r\nConnection: close\r\n"
        connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}GET".encode())
        connection.shutdown(socket.SHUT_WR)
        yield
        node.resume()
        with contextlib.suppress(ConnectionResetError):
            print(connection.recv(4096))


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        leader = require_value(wait_until(lambda: cluster.find_leader(0), 30), "member 0 has a leader")
        follower = next(node for node in cluster.members[0] if node is not leader)

        def call_leader(expected_status, method, path, body=None, token=leader.token):
            response = call_api(leader, token, method, path, body)
            require_value(response.status == expected_status, f"{method} {path} succeeds, got {response}")
            return response.body

        if "--approval" in sys.argv:
            token = create_token(leader, "clerk", ["pay"], approval_above_minor="1")
            payment = build_payment("rent", "member-1", 500, process_after=format_time(time.time() + 3600))
            call_leader(202, "POST", "/v1/payments", payment, token)
            with abandon_request(follower, "/v1/payments/rent/approve"):
                call_leader(200, "POST", "/v1/payments/rent/approve")
                call_leader(204, "DELETE", "/v1/tokens/clerk")
            if call_leader(200, "GET", "/v1/payments/rent")["waiting_on"] != "approval":
                return "the abandoned approval has ended the suspension"
            return None
        with abandon_request(follower, "/v1/tokens", json.dumps({"name": "erp", "permissions": ["pay"]})):
            call_leader(404, "DELETE", "/v1/tokens/erp")
        if call_leader(200, "GET", "/v1/tokens")["data"]:
            return "the abandoned creation has added a token whose secret nobody has"


run_reproduction(reproduce_bug)
