"""After 404 from a cancellation in any Unicode normal form, that id is never paid.

A scheduled payment has a Korean id of under 200 bytes in NFC and over 200 bytes in NFD. A client cancels it in NFD.

--control uses a shorter id, which has under 200 bytes in both forms.
"""

import sys
import time
import unicodedata
import urllib.parse

sys.dont_write_bytecode = True
from support.fault_cluster import Cluster, format_time, require_value, run_reproduction


def reproduce_fault():
    payment_id = "\uc6b4\uc1a1\uc7a5" * (4 if "--control" in sys.argv else 8)
    cancelled_id = unicodedata.normalize("NFD", payment_id)
    with Cluster(options=["--block-interval", "500ms"]) as cluster:
        node = cluster.members[0][0]
        require_value(
            node.submit_payment(payment_id, "member-1", 700, process_after=format_time(time.time() + 4)).status == 202,
            "the payment is queued",
        )
        http_status = require_value(
            node.call_api("POST", f"/v1/payments/{urllib.parse.quote(cancelled_id)}/cancel").status,
            "the cancellation is answered",
        )
        time.sleep(7)
        status = node.get_payment_status(urllib.parse.quote(payment_id))
        description = f"id of {len(payment_id.encode())} bytes in NFC and {len(cancelled_id.encode())} in NFD: the cancellation gets {http_status}, and the payment is {status!r}"
        print(description)
        return description if http_status in (200, 404) and status in ("saved", "settled") else None


run_reproduction(reproduce_fault)
