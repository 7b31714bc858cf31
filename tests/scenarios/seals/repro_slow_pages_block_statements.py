"""After 60 s without details, a payee must report a range's sum, and export the statement that contains it.

Byzantine member 3 pays member 0 one minor unit, and shows the certificate only to the ledger. Every 20 s, it answers
a receipt query with an empty page that ends one sequence number later. With --control, it does not answer.
"""

from support.seals import *

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 150))


def reproduce_fault():
    with ByzantineCluster(4, 1, ["--block-interval", "1s"]) as cluster:
        payee = cluster.members[0][0]
        head = cluster.open_chain(3)
        # The payments to member 1 use up sequence numbers below that of the payment to member 0.
        head = cluster.certify_batch(3, head, [[1, 1]] * 1000, [1, 2])
        payment = cluster.certify_batch(3, head, [[0, 1]], [1, 2])
        submit_saved_payment(cluster.members[1][0], "honest", "member-0", 500)
        cluster.wait_for_next_block()
        cluster.members[1][0].call_api("POST", "/v1/settlements")
        cluster.send_command("submit_checkpoint", sender=3, batch=payment)
        cluster.coalition.kill()
        cluster.coalition.wait()
        require_value(
            wait_until(lambda: get_balance(payee).get("unreported_minor") == "1", 10),
            "the payee has merged the payment",
        )
        commands = {"set_endorsing": {"value": False}, "start_answering_queries": {"step": 1, "interval_ms": 20_000}}
        with contextlib.nullcontext() if IS_CONTROL else run_script(cluster, [3], commands):

            def export_statement():
                return payee.call_api("GET", "/v1/statements/1", timeout=15)

            if wait_until(
                lambda: export_statement().status == 200 and get_balance(payee).get("unreported_minor") == "0",
                TIMEOUT_SECONDS,
                2,
            ):
                return None
            response = export_statement()
            return (
                f"after {TIMEOUT_SECONDS} s, statement 1 gets {response.status} ({response.body.get('detail')}), and the feed has "
                f"{len(list_events(payee, 'payment.missing_range'))} payment.missing_range events"
            )


run_reproduction(reproduce_fault)
