"""The API accepts an id with U+0000, but the shipped nginx rejects `%00` in a path, so its cancellation gets 400.

Fixed-width exports pad ids with NUL. `--control` pads the id with U+0001.
"""

import urllib.parse

from support.clients import start_proxy
from support.prelude import *


def reproduce_bug():
    payment_id = "invoice-1" + ("\x01" if IS_CONTROL else "\x00")
    with create_cluster() as cluster, start_proxy(cluster, cluster.members[0] * 3, "nginx-shipped") as url:
        entry = {"url": url, "config_file": "", "data_directory": "", "log_file": ""}
        proxy = Server(None, entry, 0, "proxy", cluster.nodes[0].token)
        response = proxy.submit_payment(payment_id, "member-1", 700, process_after=format_time(time.time() + 3600))
        if response.body.get("code") == "invalid_field":
            return None
        require_value(response.status == 202, f"the payment is queued: {response.body}")
        response = cancel_payment(proxy, urllib.parse.quote(payment_id))
        if response.status != 200:
            return f"the cancellation of the queued payment {payment_id!r} got {response.status}"


run_reproduction(reproduce_bug)
