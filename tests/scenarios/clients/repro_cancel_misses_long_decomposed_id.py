"""After 200 or 404 from a cancellation in any Unicode normal form, the id is never paid.

Trigger: the id has 69 bytes in NFC and 207 in NFD, and the cancellation uses NFD. With --control, the
id is one syllable shorter, so its NFD form has 198 bytes.
"""

import sys
import time
import unicodedata
import urllib.parse

sys.dont_write_bytecode = True
from support.clients import *

PAYMENT_ID = "\uc6b4" * (22 if IS_CONTROL else 23)


def reproduce_bug():
    with Cluster(options=FAST_BLOCKS + ("--replicas", "1")) as cluster:
        node, due_time = cluster.members[0][0], time.time() + 5
        require_value(
            node.submit_payment(PAYMENT_ID, "member-1", 100, process_after=format_time(due_time)).status == 202,
            "the payment is queued",
        )
        response = node.call_api(
            "POST", f"/v1/payments/{urllib.parse.quote(unicodedata.normalize('NFD', PAYMENT_ID))}/cancel"
        )
        require_value(
            response.status not in (0, 503) and time.time() < due_time - 1,
            "the cancellation is answered before process_after",
        )
        time.sleep(due_time + 4 - time.time())
        status = node.get_payment_status(urllib.parse.quote(PAYMENT_ID))
        print(f"cancellation: {response.status}; final status: {status}")
        if response.status in (200, 404) and status in ("pending", "saved", "settled"):
            return f"the id was paid after its cancellation got {response.status}"


run_reproduction(reproduce_bug)
