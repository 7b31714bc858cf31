# fixed:
# fixed: --upgrade
"""A deposit id moves funds twice if it is repeated in another Unicode normal form. With --control, both are NFC.

With --upgrade, KUPARI_OLD_BINARY makes the first deposit, whose id is neither NFC nor NFD.
"""

from support.operator_commands import *


def reproduce_after_upgrade() -> str | None:
    options = ["--replicas", "1", "--block-interval", "500ms", "--deposit", str(DEPOSIT)]
    with Cluster(os.environ["KUPARI_OLD_BINARY"], options=options) as cluster:
        composed_id, mixed_id = "m\u00e4rz-k\u00f6ln", "m\u00e4rz-ko\u0308ln"
        require_value(cluster.submit_deposit(0, 100, composed_id if IS_CONTROL else mixed_id), "the deposit succeeds")
        upgrade_servers(cluster, [cluster.ledger] + cluster.nodes)
        require_value(cluster.submit_deposit(0, 100, composed_id), "the repeat succeeds")
        return "the deposit was made twice" if get_settled_balances(cluster)[0] == DEPOSIT + 200 else None


def reproduce_bug():
    with create_cluster() as cluster:
        for deposit_id in ("m\u00e4rz", "m\u00e4rz" if IS_CONTROL else "ma\u0308rz"):
            require_value(cluster.submit_deposit(0, 100, deposit_id), "the deposit succeeds")
        if get_settled_balances(cluster)[0] == DEPOSIT + 200:
            return "the deposit was made twice"


run_reproduction(reproduce_after_upgrade if "--upgrade" in sys.argv else reproduce_bug)
