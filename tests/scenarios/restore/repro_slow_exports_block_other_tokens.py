"""Tokens share a node fairly, so the slow statement exports of one `read` token do not refuse another token's export.

One token reads four exports at 200 KB/s each, and starts another when one ends. With --control, it reads three.
"""

import http.client

from support.restore import *


def read_exports_slowly(port, token, is_finished):
    while not is_finished.is_set():
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
        try:
            connection.request("GET", "/v1/statements/1?format=camt053", headers={"Authorization": "Bearer " + token})
            response = connection.getresponse()
            while response.read(20_000) and not is_finished.wait(0.1):
                pass
        except (OSError, http.client.HTTPException):
            time.sleep(0.1)
        connection.close()


def reproduce_bug():
    with Network(replica_count=1) as network:
        node, is_finished = network.nodes[0], threading.Event()
        token = network.require_command(
            "token", "create", "--config", node.config_file, "--name", "auditor", "--scope", "read"
        ).strip()
        for start in range(0, 40_000, 5_000):
            rows = [
                {"id": f"invoice-{start + index}", "payee": "member-1", "amount_minor": "1"} for index in range(5_000)
            ]
            require_value(
                node.call_api("POST", "/v1/payments/bulk?wait=20s", rows, 30).status == 200, "the payments are saved"
            )
        require_value(
            wait_for_settlement([node], lambda: node.call_api("GET", "/v1/statements/1", timeout=20).status == 200, 30),
            "statement 1 can be exported",
        )
        for _ in range(3 if IS_CONTROL else 4):
            threading.Thread(target=read_exports_slowly, args=(node.port, token, is_finished), daemon=True).start()
        time.sleep(2)
        statuses = []
        while len(statuses) < 60 and 200 not in statuses:
            statuses.append(node.call_api("GET", "/v1/statements/1?format=csv", timeout=20).status)
            time.sleep(1)
        is_finished.set()
        if 200 not in statuses:
            return f"all {len(statuses)} exports of the admin token in 60 s got {set(statuses)}"


run_reproduction(reproduce_bug)
