"""While ids are missing, "`kupari status` lists the outstanding payees as `unrecovered`" (docs/recovery.md), with `ledger` for withdrawals.

One of 13 members withdraws and loses its disk while its three successors are down. It then holds every payment until those
return or an operator reconciles `ledger`. With --control, it pays one of those successors instead of withdrawing.
"""

from support.founded_network import *


def reproduce_bug():
    with Network((1,) * 13, closing_window="600s") as network:
        firm, payee = network[0], "m1" if IS_CONTROL else "ledger"
        node = firm.nodes[0]
        firm.require_payment("payout-1", payee, 700)
        for index in (1, 2, 3):
            network[index].kill()
        node.wipe()
        node.start()
        get_member_status = lambda: node.get_status().get("member_status") or {}
        require_value(wait_until(lambda: get_member_status().get("holding_payments"), 30), "m0 has forgotten an id")
        # The recovery waits 60 s for a successor.
        if wait_until(lambda: any(it["payee"] == payee for it in get_member_status().get("unrecovered", [])), 80, 1):
            return None
        status = get_member_status()
        require_value(status["holding_payments"], "m0 still holds its payments")
        environment = {**os.environ, "KUPARI_URL": node.url, "KUPARI_TOKEN": firm.token}
        result = subprocess.run([network.binary, "status"], env=environment, capture_output=True, text=True, timeout=60)
        print_log(result.stdout, result.stderr)
        print_log("lookup:", node.get_payment("payout-1")[0], "submission:", node.submit_payment("new", "m5", 1, wait=1))
        return f"m0 holds every payment for a forgotten withdrawal, but unrecovered is {status['unrecovered']}"


run_reproduction(reproduce_bug)
