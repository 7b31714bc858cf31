# open:
"""A revoked token reads a payment that was made after its revocation had returned.

The client sends the headers of `POST /v1/payment-checks` before the revocation, and the body 10 s after it.
With --control, it sends the headers after the revocation too.
"""

import socket

from access_steps import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        token = create_token(node, "auditor", ["read"])
        body = json.dumps({"payments": [build_payment("later", "member-1", 1)]}).encode()

        def send_headers():
            connection = socket.create_connection(("127.0.0.1", node.port), timeout=20)
            connection.sendall(
                f"POST /v1/payment-checks HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n"
                f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode()
            )
            time.sleep(1)
            return connection

        connection = None if IS_CONTROL else send_headers()
        require_value(call_api(node, node.token, "DELETE", "/v1/tokens/auditor").status == 204, "the token is revoked")
        require_value(call_api(node, token, "GET", "/v1/balance").status == 401, "a new request gets 401")
        time.sleep(10)
        submit_saved_payment(node, "later", "member-2", 777, reference="confidential")
        connection = connection or send_headers()
        response = http.client.HTTPResponse(connection)
        try:
            connection.sendall(body)
            response.begin()
            text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            text = repr(error)
        print(text)
        if "confidential" in text:
            return "a token has read a payment that was made 10 s after its revocation had returned"


run_reproduction(reproduce_bug)
