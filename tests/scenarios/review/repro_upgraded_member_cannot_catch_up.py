# fixed:
"""A member that upgrades from 8f61887e cannot catch up from members that have not, although both have version 8.

It misses payments while it restarts, and must then receive and spend them. It never becomes ready.
`--control` restarts the earlier program.
"""

import os

import isolation  # noqa: F401
from support.prelude import (
    DEPOSIT,
    IS_CONTROL,
    Cluster,
    get_saved_balance,
    require_value,
    run_reproduction,
    submit_saved_payment,
    wait_until,
)

PAYMENT_COUNT = 20


def reproduce_bug():
    options = ["--replicas", "1", "--deposit", str(DEPOSIT), "--block-interval", "1s", "--settlement-interval", "9999h"]
    with Cluster(os.environ["KUPARI_MAIN_BINARY"], options=options) as cluster:
        payer, upgraded = cluster.members[0][0], cluster.members[3][0]
        upgraded.kill()
        for index in range(PAYMENT_COUNT):
            submit_saved_payment(payer, f"missed-{index}", "member-3", 1)
        if not IS_CONTROL:
            upgraded.binary = os.path.abspath(os.environ["KUPARI_BINARY"])
        upgraded.start()
        has_caught_up = wait_until(lambda: get_saved_balance(upgraded) == DEPOSIT + PAYMENT_COUNT, 30, 0.5)
        require_value(upgraded.process.poll() is None, "the restarted node runs")
        payment = upgraded.submit_payment("spend-all", "member-1", DEPOSIT + PAYMENT_COUNT, wait=15)
        if not has_caught_up or payment.status != 201:
            return (
                f"caught up within 30 s: {bool(has_caught_up)}; its payment got {payment.status}; "
                f"it waits on: {upgraded.get_status().get('waiting_on')}"
            )


run_reproduction(reproduce_bug)
