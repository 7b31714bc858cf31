"""A token that was revoked 20 s ago still withdraws, and still reads later payments.

The holder of an admin token sends the headers of POST /v1/payments and starts a long poll. The operator revokes
the token. REQUEST_DELAY seconds later the holder sends the body, and another member pays this one.
--control sends both requests wholly after the revocation.
"""

import http.client
import json
import time

from support.stress import *

REQUEST_DELAY = 20
BODY_BYTES = 200


def read_response(connection):
    response = http.client.HTTPResponse(connection)
    try:
        response.begin()
        return response.status, response.read().decode()
    except (OSError, http.client.HTTPException):
        return 0, ""


def reproduce():
    with create_network("--block-interval", "1s") as network:
        network.start_all()
        key = (0, 0)
        config_file = network.get_entry(key)["config_file"]
        output = run_cli("token", "create", "--config", config_file, "--name", "leaked", "--scope", "admin").stdout
        token = next(word for word in output.split() if word.startswith("kupari_"))
        client = Client(network.get_entry(key)["url"], token)
        assert wait_until(lambda: client.send_request("GET", "/v1/token")[0] == 200, 5), "the new token is not accepted"

        def open_requests():
            connections = [open_connection(network, key) for _ in range(2)]
            connections[0].sendall(format_request("POST", "/v1/payments?wait=5s", token, BODY_BYTES))
            connections[1].sendall(format_request("GET", "/v1/events?after=latest&wait=60s", token))
            return connections

        connections = None if IS_CONTROL else open_requests()
        time.sleep(0.5)
        assert run_cli("token", "revoke", "--config", config_file, "--name", "leaked").returncode == 0, (
            "token revoke failed"
        )
        time.sleep(REQUEST_DELAY)
        assert client.send_request("GET", "/v1/token")[0] == 401, "a new request with the revoked token is accepted"
        payment_connection, poll_connection = connections or open_requests()
        submit_rows(network, 1, [build_payment(0, reference="after the revocation")])
        poll_status, events = read_response(poll_connection)
        try:
            payment_connection.sendall(
                json.dumps({"id": "withdrawal", "payee": "ledger", "amount_minor": "5000000"})
                .ljust(BODY_BYTES)
                .encode()
            )
        except OSError:
            pass
        payment_status, _ = read_response(payment_connection)
        withdrawal_status = network.get_json(key, "/v1/payments/withdrawal").get("status")
        has_read_event = "after the revocation" in events
        message = f"{REQUEST_DELAY} s after the revocation: POST {payment_status}, withdrawal status {withdrawal_status}; poll {poll_status}, has later payment: {has_read_event}"
        return (BUG_EXISTS if withdrawal_status != 404 or has_read_event else PROMISE_HOLDS), message


run_reproduction(reproduce)
