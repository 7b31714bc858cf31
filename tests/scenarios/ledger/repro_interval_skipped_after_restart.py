"""Every node, even a lone survivor, settles each interval. The survivor restarts while an interval starts, and the
latest checkpoint, which lacks its payment, is less than one interval old. With --control, it keeps running.
"""

from support.ledger_network import *

INTERVAL_SECONDS = 60


def reproduce_fault():
    time.sleep((INTERVAL_SECONDS - 20 - time.time()) % INTERVAL_SECONDS)
    interval_start = (time.time() // INTERVAL_SECONDS + 1) * INTERVAL_SECONDS
    with Network(settlement_interval=f"{INTERVAL_SECONDS}s") as network:
        payer, survivor = network.members[0][0], network.members[1][0]
        submit_saved_payment(payer, "payment-1", 1, 100)
        payer.call_api("POST", "/v1/settlements")
        require_value(wait_until(lambda: list_statements(payer), 10), "statement 1 appears")
        submit_saved_payment(payer, "payment-2", 1, 100)
        time.sleep(1)
        for node in network.nodes:
            if not (IS_CONTROL and node is survivor):
                node.kill()
        require_value(time.time() < interval_start, "payment-2 is saved before the interval starts")
        time.sleep(interval_start + 2 - time.time())
        survivor.start()
        if not wait_until(lambda: int(network.get_account(1)["settled_minor"]) == OPENING_DEPOSIT + 200, 40, 0.5):
            return "payment-2, saved before the interval started, is unsettled 80 blocks later"


run_reproduction(reproduce_fault)
