"""A read token that abandons long polls makes the member refuse every token's payments.

For POLL_SECONDS, a read token sends GET /v1/events?after=latest&wait=60s to a follower and closes each
connection at once. It never has more than 4 connections. Another token then submits one payment.
--control sends the same requests with wait=0s.
"""

import random
import struct
import time

from support.stress import *

POLL_SECONDS = 30
PAYMENT_TIMEOUT = 10


def reproduce():
    with create_network("--block-interval", "1s") as network:
        network.start_all()
        follower = (0, (network.find_leader(0) + 1) % 3)
        request = format_request(
            "GET",
            "/v1/events?after=latest&limit=1&wait=" + ("0s" if IS_CONTROL else "60s"),
            create_token(network, *follower, "read"),
        )
        deadline, request_count = time.time() + POLL_SECONDS, 0
        while time.time() < deadline:
            connections = [open_connection(network, follower) for _ in range(random.choice([1, 2, 4]))]
            for connection in connections:
                connection.sendall(request)
            close_time = time.perf_counter() + random.uniform(0, 100e-6)
            while time.perf_counter() < close_time:
                pass
            for connection in connections:
                # A reset leaves no socket in TIME_WAIT.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                connection.close()
            request_count += len(connections)
        payment, answers = build_payment(2), set()

        def submit_payment():
            for key in network.list_nodes(0):
                status, answer = network.create_client(*key).send_request("POST", "/v1/payments?wait=5s", payment)
                answers.add((key[1], status, answer.get("code")))
                if status == 201:
                    return True

        duration = wait_until(submit_payment, 70, 0.5)
        message = f"after {request_count} abandoned polls, another token's payment was saved after {duration} s; (node, status, code): {sorted(answers, key=str)}"
        return (BUG_EXISTS if duration is None or duration > PAYMENT_TIMEOUT else PROMISE_HOLDS), message


run_reproduction(reproduce)
