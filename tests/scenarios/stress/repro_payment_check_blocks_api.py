"""One POST /v1/payment-checks of a read token blocks the node's whole API, /livez included.

The request has 10,000 valid rows whose ids and references consist of U+FDFA, which NFKD expands to 18
characters. CHARACTER selects another character. --control uses ASCII texts of the same length.
"""

import json
import threading
import time

from support.stress import *

CHARACTER = "a" if IS_CONTROL else os.environ.get("CHARACTER", "\ufdfa")
MAX_LIVEZ_SECONDS = 3


def reproduce():
    with create_network("--block-interval", "1s") as network:
        network.start_all()
        key, statuses = (0, 0), []
        reader = Client(network.get_entry(key)["url"], create_token(network, *key, "read"), 150)
        rows = [
            {
                "id": f"{index}{CHARACTER * 60}",
                "payee": "member-1",
                "amount_minor": "1",
                "reference": f"{CHARACTER * 135}{index}",
            }
            for index in range(10000)
        ]
        body = json.dumps(rows, ensure_ascii=False).encode()
        probe = FinalityProbe(network, 0, 2, replicas=[key[1]])
        check = threading.Thread(
            target=lambda: statuses.append(reader.send_request("POST", "/v1/payment-checks", body, parse=False)[0])
        )
        check.start()
        max_seconds = 0
        while check.is_alive():
            start = time.time()
            network.create_client(*key).send_request("GET", "/livez")
            max_seconds = max(max_seconds, time.time() - start)
            time.sleep(0.02)
        time.sleep(0.5)
        print_log("another token's payments on this node:", probe.take_summary())
        message = f"/livez took {max_seconds:.2f} s during one check of {len(body)} bytes, which got {statuses[0]}"
        return (BUG_EXISTS if max_seconds > MAX_LIVEZ_SECONDS else PROMISE_HOLDS), message


run_reproduction(reproduce)
