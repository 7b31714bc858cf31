"""The repeat of a saved payment in NFD gets 400 `invalid_field` if decomposition takes a text or the id over its limit.

docs/api.md treats both normal forms as one request, and says that a rejected request has not used its id.
The first request has an `invoice` of 35 characters with one `ä`. `--control` makes that text one character shorter.
"""

import unicodedata

from record_cluster import Cluster, require_value, run_reproduction


def reproduce_bug(is_control):
    with Cluster([10**6] * 4, [2] * 4, ["--block-interval", "1s"], has_proxies=False) as cluster:
        node, invoice = cluster.members[0][0], "lähetys-".ljust(35 - is_control, "7")
        body = {"id": "invoice-1", "payee": "member-1", "amount_minor": "500", "invoice": invoice}
        require_value(node.call_api("POST", "/v1/payments?wait=9s", body).status == 201, "the payment is saved")
        repeat = node.call_api("POST", "/v1/payments", body | {"invoice": unicodedata.normalize("NFD", invoice)})
        if repeat.status != 201:
            return f"the repeat of a saved payment gets {repeat.status} {repeat.body['detail']!r}"


run_reproduction(reproduce_bug)
