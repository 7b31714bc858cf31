"""After 404 from a cancellation that id is never paid.

A client's id has double quotes, and it sends the id unchanged as `Idempotency-Key`. Its submission is delayed, so it cancels
the id with its ordinary token (read and pay, no limits) and gets 404. The submission then arrives.
With --control, the admin's token does both.
"""

from support.founded_network import *


def reproduce_bug():
    with Network() as network:
        payer, node = network[0], network[0].nodes[0]
        if not IS_CONTROL:
            body = node.call_api("POST", "/v1/tokens", {"name": "erp", "permissions": ["read", "pay"]})[1]
            payer.token = require_value(body.get("token"), f"the token is created: {body}")
        require_value(wait_until(lambda: node.cancel_payment('"invoice"')[0] == 404, 20), "the cancellation gets 404")
        headers = {
            "Content-Type": "application/json",
            "Authorization": f"Bearer {payer.token}",
            "Idempotency-Key": '"invoice"',
        }
        connection = http.client.HTTPConnection(network.host, node.api_port, timeout=20)
        connection.request("POST", "/v1/payments?wait=10s", json.dumps({"payee": "m1", "amount_minor": "5"}), headers)
        response = connection.getresponse()
        body = json.loads(response.read())
        print_log(response.status, body)
        if response.status == 201:
            return "a submission is paid after the cancellation of its key got 404"


run_reproduction(reproduce_bug)
