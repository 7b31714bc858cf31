"""A member can settle while the first of its two DNS servers is down.

member-0 names the ledger by a host name. The primary DNS server stops answering, so each lookup
succeeds after the resolver's default timeout of 5 s. The ledger then restarts, which closes its connections.
With --control, both DNS servers keep answering.
"""

import pathlib
import socket
import sys
import time

sys.dont_write_bytecode = True
from support.outside import *

LEDGER_HOST = "ledger.exchange.test"


def reproduce_fault():
    enter_private_namespaces()
    cluster = Cluster(options=["--block-interval", "1s"])
    primary_server, _ = start_name_servers(cluster.root_directory)
    for node in cluster.members[0]:
        path = pathlib.Path(node.config_file)
        path.write_text(
            path.read_text().replace('ledger_url = "http://127.0.0.1', f'ledger_url = "http://{LEDGER_HOST}')
        )
    with cluster:
        payee = cluster.members[0][0]
        require_value(
            cluster.members[1][0].submit_payment("leg-1", "member-0", 125000, wait=20).status == 201,
            "the payment is saved",
        )
        primary_server.is_silent = not IS_CONTROL
        start = time.monotonic()
        socket.create_connection((LEDGER_HOST, cluster.ledger.port)).close()
        print(f"a plain TCP client reaches {LEDGER_HOST} in {time.monotonic() - start:.1f} s")
        cluster.ledger.kill()
        cluster.ledger.start()
        restart_height = require_value(
            wait_until(lambda: cluster.ledger.call_api("GET", "/v1/accounts").body.get("height"), 20),
            "the ledger restarts",
        )

        def has_later_block():
            return any(
                node.get_node_status().get("ledger_height", 0) > restart_height + 1 for node in cluster.members[0]
            )

        is_following = wait_until(has_later_block, 40, 0.5)
        result = cluster.run_command("settle", "--config", payee.config_file, "--timeout", "40s")
        print(
            f"member-0 follows the ledger: {bool(is_following)}; kupari settle exits {result.returncode}: {(result.stdout + result.stderr).strip()}"
        )
        if not is_following or result.returncode != 0:
            return "member-0 cannot follow the ledger or settle, although every lookup of the ledger's name succeeds"


report_verdict(reproduce_fault)
