"""Payments continue for half the closing window".

Member 3 cannot reach the ledger, but reaches every member. Member 0 deposits and pays the deposit to member 1, which pays
member 2. Members 0 and 1 then pay member 3, which must receive and spend that. With --control, the deposit precedes the disconnection.
"""

from support.ledger_network import *


def reproduce_fault():
    with Network() as network:
        payee = network.members[3][0]
        require_value(network.credit_wallet(0, 5_000_000, "credit-1").returncode == 0, "the credit succeeds")
        network.set_ledger_link([3], IS_CONTROL)
        require_value(network.deposit_funds(0, 5_000_000, "deposit-1").returncode == 0, "the deposit succeeds")
        network.wait_for_blocks(2)
        network.set_ledger_link([3], False)
        submit_saved_payment(network.members[0][0], "large-0", 1, 3_000_000)
        submit_saved_payment(network.members[1][0], "large-1", 2, 2_000_000)
        for payer in 0, 1:
            submit_saved_payment(network.members[payer][0], "small", 3, 100)
        response = payee.submit_payment("spend", "member-2", OPENING_DEPOSIT + 200, wait=30)
        received_count = sum(event["type"] == "payment.received" for event in payee.read_feed())
        print(
            f"member 3: {received_count} of 2 events, saved_minor {payee.call_api('GET', '/v1/balance').body['saved_minor']}, "
            f"/readyz {payee.call_api('GET', '/readyz').status}, its payment is {response.body.get('status')}"
        )
        network.set_ledger_link([3], True)
        print("after reconnecting:", wait_until(lambda: payee.get_payment_status("spend") == "saved" and "saved", 20))
        if received_count < 2 or response.status != 201:
            return f"30 s after they were saved, the disconnected payee had {received_count} of 2 payments (closing window: 7 days)"


run_reproduction(reproduce_fault)
