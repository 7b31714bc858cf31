"""A `pending` payment that a seal omits must not become `queued`, be cancelled, or lose its funds to a later payment.

Member 0 signs a payment while it reaches neither the ledger nor another member, and its chain is sealed. It then reaches the
ledger, gets a cancellation and a more urgent payment, and only then a quorum. `--control` omits the seal.
"""

from support.byzantine_script import request_seal
from support.prelude import *


def reproduce_bug():
    cluster = create_cluster()
    payer = cluster.nodes[0]
    proxy = create_ledger_proxy(cluster, [payer])
    with cluster:
        proxy.mode = "close"
        cluster.partition_members([0], [1, 2, 3])
        require_value(wait_until(lambda: not payer.is_ready(), 20), "the payer has no quorum")
        payer.submit_payment("omitted", "member-1", DEPOSIT)
        require_value(wait_until(lambda: payer.get_payment_status("omitted") == "pending", 20), "the batch is signed")
        first_sequence = get_payment(payer, "omitted")["sequence"]
        if not IS_CONTROL:
            config_file = os.path.join(os.path.dirname(payer.config_file), "seal.toml")
            set_config_values(payer.config_file, config_file, ledger_url=f"http://127.0.0.1:{cluster.ledger.port}")
            request_seal(config_file)
        end_height = get_ledger_state(cluster)["height"] + 10
        require_value(wait_until(lambda: get_ledger_state(cluster)["height"] >= end_height, 60), "the seal ends")
        proxy.mode = "forward"
        statuses = set()

        def has_followed_ledger():
            statuses.add(payer.get_payment_status("omitted"))
            return payer.call_api("GET", "/v1/balance").body.get("ledger_height", 0) >= end_height + 4

        require_value(wait_until(has_followed_ledger, 60), "the payer follows the ledger")
        payer.call_api("POST", "/v1/payments/omitted/cancel", timeout=15)
        urgent = payer.submit_payment("urgent", "member-2", DEPOSIT, priority="high")
        require_value(urgent.status == 202, f"the urgent payment is accepted: {urgent.body}")
        cluster.partition_members()
        wait_until(lambda: payer.get_payment_status("omitted") in (*PAID_STATUSES, "cancelled"), 30)
        payment = get_payment(payer, "omitted")
        if statuses - {"pending", None} or payment.get("status") not in PAID_STATUSES:
            return (
                f"a pending payment was {sorted(statuses - {None})} after a seal, and ended as {payment.get('status')}"
            )
        require_value(IS_CONTROL or payment["sequence"] != first_sequence, "the seal omits the batch")
        if not wait_until(lambda: list_received_ids(cluster.nodes[1]) == ["omitted"], 20):
            return f"the payee received {list_received_ids(cluster.nodes[1])}"


run_reproduction(reproduce_bug)
