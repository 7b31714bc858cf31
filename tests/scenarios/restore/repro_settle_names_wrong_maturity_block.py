"""When `kupari settle --config` says "they are settled by block N", the payments are settled in block N.

Members 0 and 1 first pay and settle 80 times, which uses up the network's settlement quota. With --control, they do so 5 times.
"""

from support.restore import *


def reproduce_bug():
    with Network(replica_count=1, block_interval="300ms", challenge_window="600ms") as network:
        payer, _, other_payer, payee = network.nodes
        for index in range(5 if IS_CONTROL else 80):
            submit_saved_payment(payer, f"earlier-{index}", 1, 1)
            require_value(network.run_member_command(payer, "settle").returncode == 0, "an earlier settlement succeeds")
        for index in range(1, 4):
            submit_saved_payment(other_payer, f"payment-{index}", 3, 100)
            expected = OPENING_DEPOSIT + 100 * index
            require_value(wait_until(lambda: get_saved_balance(payee) == expected, 10), "the payee has the payment")
            maturity_height = json.loads(network.run_member_command(payee, "settle", "--json").stdout)[
                "maturity_height"
            ]
            unsettled_height = 0
            while (
                int((accounts := network.get_accounts())["data"][3]["settled_minor"]) != expected
                and unsettled_height < maturity_height + 40
            ):
                unsettled_height = accounts["height"]
                time.sleep(0.1)
            if unsettled_height >= maturity_height:
                return f"maturity_height is {maturity_height}, but the payment is still unsettled in block {unsettled_height}"


run_reproduction(reproduce_bug)
