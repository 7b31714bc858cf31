"""Bulk requests whose client has timed out keep counting against a limit that all tokens share.

One token repeats one bulk request of scheduled payments with wait=60s. Its HTTP timeout is CLIENT_TIMEOUT
seconds, and it has one request open at a time. Another token then submits one funded payment.
--control repeats the same request as often with wait=0s, so that no request is abandoned.
"""

import json

from support.stress import *

CLIENT_TIMEOUT = 1
ATTEMPT_COUNT = 27
PAYMENT_TIMEOUT = 10


def reproduce():
    with create_network("--block-interval", "1s") as network:
        network.start_all()
        token = create_token(network, 0, 0, "pay")
        due_time = format_time(3600)
        body = json.dumps(
            [
                {"id": f"run-{index}", "payee": "member-1", "amount_minor": "100", "process_after": due_time}
                for index in range(10000)
            ]
        ).encode()
        for _ in range(ATTEMPT_COUNT):
            with open_connection(network, (0, 0)) as connection:
                connection.sendall(
                    format_request(
                        "POST", "/v1/payments/bulk?wait=" + ("0s" if IS_CONTROL else "60s"), token, len(body)
                    )
                    + body
                )
                connection.settimeout(CLIENT_TIMEOUT)
                try:
                    connection.recv(1)
                except TimeoutError:
                    pass
        print_log(
            "no request is open; queued_count is",
            network.get_json((0, 0), "/v1/status")["member_status"]["queued_count"],
            network.get_health((0, 0)),
        )
        payment, answers = build_payment(2), set()

        def submit_payment():
            for key in network.list_nodes(0):
                status, answer = network.create_client(*key).send_request("POST", "/v1/payments?wait=5s", payment)
                answers.add((key[1], status, answer.get("code")))
                if status == 201:
                    return True

        duration = wait_until(submit_payment, 70, 0.5)
        message = f"another token's funded payment was saved after {duration} s; (node, status, code): {sorted(answers, key=str)}"
        return (BUG_EXISTS if duration is None or duration > PAYMENT_TIMEOUT else PROMISE_HOLDS), message


run_reproduction(reproduce)
