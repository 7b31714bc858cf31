# fixed:
"""A ledger of 8f61887e must start with the next program. --control restarts it with 8f61887e."""

import os

from common import *


def reproduce_bug():
    main_binary = os.environ["KUPARI_MAIN_BINARY"]
    next_binary = main_binary if IS_CONTROL else os.environ["KUPARI_BINARY"]
    with create_cluster(main_binary) as cluster:
        submit_saved_payments(cluster.members[0][0], ["invoice-1"], "member-1")
        settle_payments(cluster.members[0][0])
        expected = cluster.get_account(1)["settled_minor"]
        for server in [*cluster.nodes, cluster.ledger.mirror, cluster.ledger]:
            restart_server(server, next_binary)
        if not wait_until(lambda: cluster.ledger.call_api("GET", "/readyz").status == 200, 20):
            return (
                f"the upgraded ledger has exit code {cluster.ledger.process.poll()}: {read_errors(cluster.ledger, 1)}"
            )
        actual = cluster.get_account(1)["settled_minor"]
        return None if actual == expected else f"the settled balance is {actual}, expected {expected}"


run_reproduction(reproduce_bug)
