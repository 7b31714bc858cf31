"""A client that encodes paths like forms gets 404 from a cancellation, and the payment is paid afterwards.

The submission of `a b` arrives after its cancellation. That of `c d+e` is queued before it. `--control` uses `%20`.
"""

import urllib.parse

from support.prelude import *


def reproduce_bug():
    encode_id, violations = urllib.parse.quote if IS_CONTROL else urllib.parse.quote_plus, []
    with create_cluster() as cluster:
        node = cluster.nodes[0]

        def submit_row(payment_id, **fields):
            row = {"id": payment_id, "payee": "member-1", "amount_minor": "1", **fields}
            require_value(node.call_api("POST", "/v1/payments/bulk", [row]).status == 200, f"{payment_id} is accepted")

        statuses = {"a b": cancel_payment(node, encode_id("a b")).status}
        submit_row("a b")
        submit_row("c d+e", process_after=format_time(time.time() + 4))
        statuses["c d+e"] = cancel_payment(node, encode_id("c d+e")).status
        for payment_id, status in statuses.items():
            require_value(status in (200, 404, 409), f"the cancellation of {payment_id} got {status}")
            path_id = urllib.parse.quote(payment_id)
            require_value(
                wait_until(
                    lambda path_id=path_id: get_payment(node, path_id)["status"] not in ("queued", "pending"), 20
                ),
                f"{payment_id} finishes",
            )
            if status != 409 and get_payment(node, path_id)["status"] in PAID_STATUSES:
                violations.append(f"{payment_id!r} was paid after {status} for {encode_id(payment_id)}")
    return "; ".join(violations)


run_reproduction(reproduce_bug)
