"""`available_minor` equals `saved_minor` - `pending_out_minor`, also after a closing seal has omitted the pending batch.

Member 0 signs a large batch while it reaches neither the ledger nor another member, and its account is closed. It then reaches the
ledger again, while a client polls its balance. With `--control`, it reaches the ledger during the seal, which executes the batch.
"""

from support.prelude import *


def reproduce_bug():
    cluster = create_cluster()
    payer = cluster.nodes[0]
    proxy = create_ledger_proxy(cluster, [payer])
    with cluster:
        proxy.mode = "forward" if IS_CONTROL else "close"
        cluster.partition_members([0], [1, 2, 3])
        require_value(wait_until(lambda: not payer.is_ready(), 20), "the payer has no quorum")
        rows = [{"id": f"omitted-{index}", "payee": "member-1", "amount_minor": "1"} for index in range(10_000)]
        payer.call_api("POST", "/v1/payments/bulk", rows, timeout=20)
        require_value(wait_until(lambda: payer.get_payment_status("omitted-0") == "pending", 20), "the batch is signed")
        close_account(cluster, 0)
        require_value(wait_until(lambda: cluster.get_account(0)["status"] == "closed", 30), "member 0 is closed")
        proxy.mode = "forward"
        invalid_responses, deadline = [], time.monotonic() + 8
        while time.monotonic() < deadline:
            response = payer.call_api("GET", "/v1/balance")
            available, saved, pending = (
                int(response.body.get(f"{name}_minor", 0)) for name in ("available", "saved", "pending_out")
            )
            if available != saved - pending:
                invalid_responses.append(response)
        require_value(get_saved_balance(payer) == 0, "the payer has observed the release")
        if invalid_responses:
            duration = invalid_responses[-1].end - invalid_responses[0].start
            return (
                f"{len(invalid_responses)} balances in {duration:.3f} s break the formula: {invalid_responses[0].body}"
            )


run_reproduction(reproduce_bug)
