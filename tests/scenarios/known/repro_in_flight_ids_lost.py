"""A payer loses its disk with a locked batch, the payee restarts, and the payments are made without ids or references.

`--trigger early` (the default) restarts the payee 1.5 s after the submission of one payment. `--trigger large` restarts it after
6 s, with about 90 KiB of remittances. `--control` restarts it after 6 s, with one payment.
"""

from support.prelude import *


def reproduce_bug():
    trigger = None if IS_CONTROL else get_argument("--trigger", "early")
    with create_cluster() as cluster:
        payer, payee = cluster.nodes[:2]
        cluster.partition_members([0, 1], [2, 3])
        time.sleep(0.3)
        rows = [
            {
                "id": f"row-{index}",
                "payee": "member-1",
                "amount_minor": "10",
                "reference": os.urandom(70).hex(),
                "memo": os.urandom(70).hex(),
            }
            for index in range(300 if trigger == "large" else 1)
        ]
        require_value(payer.call_api("POST", "/v1/payments/bulk", rows).status // 100 == 2, "the rows are accepted")
        time.sleep(1.5 if trigger == "early" else 6)
        payee.kill()
        payer.replace_disk()
        cluster.partition_members()
        start_member(cluster, 1)
        start_member(cluster, 0)
        require_value(wait_until(lambda: get_saved_balance(payee) > DEPOSIT, 20), "the locked batch is certified")
        wait_until(lambda: list_received_ids(payee) or list_events(payee, "payment.missing_range"), 80, 1)
        received_ids = list_received_ids(payee)
        retry = payer.call_api("POST", "/v1/payments?wait=5s", rows[0], 10).body
        summary = (
            f"the payee got {get_saved_balance(payee) - DEPOSIT} with ids {sorted(set(map(str, received_ids)))[:3]}; "
            f"the payer's retry is {retry.get('status')} ({retry.get('refusal_reason') or retry.get('waiting_on')})"
        )
        print_log(summary)
        return None if "row-0" in received_ids else summary


run_reproduction(reproduce_bug)
