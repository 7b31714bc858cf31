# fixed:
# fixed: --other-amount
"""After a rollback, one id is permanently `saved` in NFC and `refused` in NFD.

The member pays an id in NFC, and loses its disks. The payee is down when it restarts.
The client repeats the payment with the id in NFD, which docs/api.md treats as the same id.
Then the payee returns. `--control` repeats it in NFC. With `--other-amount`, the repeat is no retry, and is refused.
"""

import sys
import time
import unicodedata
import urllib.parse

from record_cluster import Cluster, require_value, run_reproduction, wait_until

SPELLINGS = [unicodedata.normalize(form, "lähetys-1") for form in ("NFC", "NFD")]


def reproduce_bug(is_control):
    options, settings = ["--block-interval", "500ms"], "receipt_backup_count = 0\n"
    with Cluster([10**6] * 7, [2] * 7, options, has_proxies=False, settings=settings) as cluster:
        node = cluster.members[0][0]
        rows = [{"id": it, "payee": "member-1", "amount_minor": "500"} for it in (SPELLINGS[0], "other")]
        results = node.call_api("POST", "/v1/payments/bulk?wait=9s", {"payments": rows}).body["data"]
        require_value(results[0]["status"] == "saved", "the payment is saved")
        time.sleep(2)
        for payer_node in cluster.members[0]:
            payer_node.replace_disk()
        for payee_node in cluster.members[1]:
            payee_node.kill()
        for payer_node in cluster.members[0]:
            payer_node.start()
        repeat = rows[0] | {"id": SPELLINGS[not is_control]}
        if "--other-amount" in sys.argv:
            repeat["amount_minor"] = "400"
        response = wait_until(
            lambda: it if (it := node.call_api("POST", "/v1/payments", repeat)).status not in (0, 503) else None, 30
        )
        require_value(
            response and response.body.get("waiting_on") == "recovery",
            f"the repeat waits on recovery: {response and response.body}",
        )
        for payee_node in cluster.members[1]:
            payee_node.start()
        require_value(
            wait_until(lambda: node.call_api("GET", "/v1/payments/other").status == 200, 30), "the ids are recovered"
        )
        time.sleep(2)
        views = [node.call_api("GET", "/v1/payments/" + urllib.parse.quote(it)).body for it in SPELLINGS]
        statuses = [(it["status"] in ("saved", "settled"), it.get("refusal_reason")) for it in views]
        print("NFC and NFD:", statuses, "another repeat:", node.call_api("POST", "/v1/payments", repeat).status)
        if "--other-amount" not in sys.argv and any(it["type"] == "payment.refused" for it in node.read_feed() or []):
            return "the feed reports the unchanged retry of a paid id as refused"
        if statuses[0] != statuses[1]:
            return f"the two spellings of one id have the statuses {statuses}"


run_reproduction(reproduce_bug)
