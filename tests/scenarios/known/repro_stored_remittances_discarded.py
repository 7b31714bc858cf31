# fixed:
# fixed: --trigger traffic
"""A payee has stored a locked batch's remittances. It is away while the payer, which lost its disk, finishes that batch.
On its return it discards the only copy of the ids.

Before the payee returns, the other members certify 5,500 batches (`--trigger traffic`), or all others restart
(`--trigger restart`, the default). With `--control` the payee returns before the payer.
"""

from concurrent.futures import ThreadPoolExecutor

from support.prelude import *


def submit_single_payments(node):
    for index in range(1100):
        submit_saved_payment(node, f"traffic-{index}", "member-3" if node.member == 2 else "member-2", 1)


def reproduce_bug():
    trigger = get_argument("--trigger", "restart")
    with create_cluster(member_count=7) as cluster:
        cluster.expects_lost_ids = True
        payer, payee = cluster.nodes[:2]
        cluster.partition_members([0, 1, 2, 3], [4, 5, 6])
        time.sleep(0.3)
        require_value(
            payer.submit_payment("invoice", "member-1", 700, reference="R-1").status == 202, "the payment is accepted"
        )
        time.sleep(6)
        payer.replace_disk()
        payee.kill()
        cluster.partition_members()
        if IS_CONTROL:
            start_member(cluster, 1)
        start_member(cluster, 0)
        if trigger == "restart":
            for other in cluster.nodes[2:] + [payer]:
                other.kill()
            for other in cluster.nodes[2:] + [payer]:
                other.start()
            start_member(cluster, 0)
        else:
            with ThreadPoolExecutor(5) as executor:
                list(executor.map(submit_single_payments, cluster.nodes[2:]))
        start_member(cluster, 1)
        require_value(wait_until(lambda: get_saved_balance(payee) > DEPOSIT, 20), "the locked batch is certified")
        wait_until(lambda: list_received_ids(payee) or list_events(payee, "payment.missing_range"), 80, 1)
        if wait_until(lambda: "invoice" in list_received_ids(payee), 5, 0.5):
            return None
        retry = payer.submit_payment("invoice", "member-1", 700, wait=5, reference="R-1").body
        return (
            f"the payee's events are {[event['type'] for event in payee.read_feed()]}, with ids {list_received_ids(payee)}; "
            f"the payer's retry is {retry.get('status')} ({retry.get('refusal_reason') or retry.get('waiting_on')}), "
            f"holding_payments={get_member_status(payer).get('holding_payments')}"
        )


run_reproduction(reproduce_bug)
