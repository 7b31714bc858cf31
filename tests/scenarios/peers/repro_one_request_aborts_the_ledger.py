"""No request may abort the ledger, on which settling and challenging depend.

A caller without any key or credential posts about 500 bytes to `/v1/view/confirm`, which is a public route. The body is an
unsigned ledger view that has one light account, and claims 2^32 - 1 of them. The ledger is started again after each exit,
as a supervisor would, and gets the request three times.

--control: the view claims one light account.
"""

from peer_messages import encode_unsigned_view
from support.ledger_transactions import LedgerConnection
from support.prelude import IS_CONTROL, Cluster, print_log, require_value, run_reproduction, wait_until

REQUEST_COUNT = 3


def reproduce_fault():
    with Cluster(member_count=4, options=["--block-interval", "1s", "--replicas", "1"]) as cluster:
        ledger, body, exit_codes = cluster.ledger, encode_unsigned_view(1 if IS_CONTROL else 2**32 - 1), []
        for _ in range(REQUEST_COUNT):
            require_value(
                wait_until(lambda: ledger.call_api("GET", "/readyz").status == 200, 20), "the ledger is ready"
            )
            try:
                print_log("answer:", LedgerConnection(cluster).send_request("POST", "/v1/view/confirm", body))
            except OSError as error:
                print_log("no answer:", repr(error))
            if wait_until(lambda: ledger.process.poll() is not None, 2):
                exit_codes.append(ledger.process.returncode)
                ledger.kill()
                ledger.start()
        if exit_codes:
            with open(ledger.log_file) as log:
                print_log(*[line.strip()[:200] for line in log if "panicked" in line or "with overflow" in line][:2])
            return (
                f"{REQUEST_COUNT} requests of {len(body)} bytes without a credential ended the ledger with {exit_codes}"
            )


run_reproduction(reproduce_fault)
