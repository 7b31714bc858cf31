"""A cancellation whose path has `+` for a space gets 404, which means "never paid", while the payment stays queued.

`--control` encodes the space as `%20`.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        row = {"id": "a b", "payee": "member-1", "amount_minor": str(DEPOSIT + 1)}
        response = node.call_api("POST", "/v1/payments/bulk", [row])
        require_value(response.status == 200 and response.body["data"][0]["status"] == "queued", "the row is queued")
        response = node.call_api("POST", f"/v1/payments/a{'%20' if IS_CONTROL else '+'}b/cancel")
        if response.status == 404:
            return "the cancellation got 404, but the payment is still queued"
        expected = (200, "id") if IS_CONTROL else (409, "payment_id")
        require_value(response.status == expected[0] and response.body[expected[1]] == "a b", f"{response.body}")


run_reproduction(reproduce_bug)
