"""A deposit id moves funds twice if it is repeated in another Unicode normal form. With --control, both are NFC."""

from support import *


def reproduce_bug():
    with create_cluster() as cluster:
        for deposit_id in ("m\u00e4rz", "m\u00e4rz" if IS_CONTROL else "ma\u0308rz"):
            require_value(cluster.submit_deposit(0, 100, deposit_id), "the deposit succeeds")
        if get_settled_balances(cluster)[0] == DEPOSIT + 200:
            return "the deposit was made twice"


run_reproduction(reproduce_bug)
