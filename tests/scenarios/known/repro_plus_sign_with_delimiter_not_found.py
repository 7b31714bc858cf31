"""A cancellation with `+` for a space gets 404 for a queued payment if its path also has an unescaped `&` or `=`.

`--control` encodes the space as `%20`.
"""

from support.prelude import *


def reproduce_bug():
    violations = []
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        for payment_id in ("R&D 1", "run=7 2"):
            row = {"id": payment_id, "payee": "member-1", "amount_minor": str(DEPOSIT + 1)}
            require_value(node.call_api("POST", "/v1/payments/bulk", [row]).status == 200, f"{payment_id} is accepted")
            status = cancel_payment(node, payment_id.replace(" ", "%20" if IS_CONTROL else "+")).status
            require_value(status in (200, 404, 409), f"the cancellation of {payment_id} got {status}")
            if status == 404:
                violations.append(f"{payment_id!r} is queued after 404")
    return "; ".join(violations)


run_reproduction(reproduce_bug)
