"""A revocation that timed out on a paused follower revokes the token that was created under that name afterwards.

The client closes the connection, repeats the revocation on another node, and creates the replacement. The start of a
pipelined request keeps the follower from reading the end of the connection, as a starved thread of the node does.
With --control, the follower gets no request.
"""

import contextlib
import socket

from access_steps import *


def reproduce_bug():
    with create_cluster(replica_count=3) as cluster:
        leader = require_value(wait_until(lambda: cluster.find_leader(0), 30), "member 0 has a leader")
        follower = next(node for node in cluster.members[0] if node is not leader)
        create_token(leader, "erp", ["read"])
        with socket.create_connection(("127.0.0.1", follower.port), timeout=30) as connection:
            follower.pause()
            if not IS_CONTROL:
                head = f"DELETE /v1/tokens/erp HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {follower.token}\r\n"
                connection.sendall(f"{head}Connection: close\r\n\r\nGET".encode())
            # Only the sending half is closed, so that the end of the delayed request can be awaited.
            connection.shutdown(socket.SHUT_WR)
            response = call_api(leader, leader.token, "DELETE", "/v1/tokens/erp")
            require_value(response.status == 204, f"the repeated revocation succeeds, got {response}")
            token = create_token(leader, "erp", ["read"])
            follower.resume()
            with contextlib.suppress(ConnectionResetError):
                print(connection.recv(4096))
        response = call_api(leader, token, "GET", "/v1/balance")
        if response.status == 401:
            return "the abandoned revocation has revoked the token that was created after it"
        require_value(response.status == 200, f"the leader answers, got {response}")


run_reproduction(reproduce_bug)
