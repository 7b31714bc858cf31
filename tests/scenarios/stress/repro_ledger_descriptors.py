"""Concurrent GET /v1/blocks requests use the descriptors that the ledger reserves, and it exits.

The ledger runs with an open-file limit of OPEN_FILE_LIMIT, far above the 280 that it requires for 4 members.
A reader requests block 1 on CONNECTION_COUNT connections, which is within the ledger's connection limit.
--control requests /v1/accounts, which opens no file, in the same way.
"""

import resource
import selectors
import time

from support.stress import *

OPEN_FILE_LIMIT = int(os.environ.get("OPEN_FILE_LIMIT", 4096))
CONNECTION_COUNT = min(OPEN_FILE_LIMIT - 256, 16384) - 100
PIPELINED_COUNT = 8
LOAD_SECONDS = 40


def reproduce():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with create_network("--block-interval", os.environ.get("BLOCK_INTERVAL", "1s")) as network:
        network.start_process("ledger", prefix=("prlimit", f"--nofile={OPEN_FILE_LIMIT}"))
        network.start_all()
        assert wait_until(lambda: network.get_accounts()["height"] >= 1, 40), "the ledger has no block"
        ledger, selector = network.processes["ledger"], selectors.DefaultSelector()
        request = f"GET {'/v1/accounts' if IS_CONTROL else '/v1/blocks/1'} HTTP/1.1\r\nHost: ledger\r\n\r\n".encode()
        connections = [open_connection(network, "ledger") for _ in range(CONNECTION_COUNT)]
        start, success_count, not_found_count = time.time(), 0, 0
        try:
            for connection in connections:
                connection.sendall(request * PIPELINED_COUNT)
                selector.register(connection, selectors.EVENT_READ)
            while time.time() - start < LOAD_SECONDS and ledger.poll() is None:
                for entry, _ in selector.select(0.1):
                    data = entry.fileobj.recv(1 << 16)
                    success_count += data.count(b"HTTP/1.1 200")
                    not_found_count += data.count(b"HTTP/1.1 404")
                    entry.fileobj.sendall(request * data.count(b"HTTP/1.1 "))
        except OSError as error:
            print_log("a connection failed:", repr(error))
        duration = time.time() - start
        time.sleep(1)
        counts = f"{success_count} answers were 200 and {not_found_count} were 404"
        if ledger.poll() is not None:
            return (
                BUG_EXISTS,
                f"the ledger exited with status {ledger.returncode} after {duration:.1f} s; {counts}; {network.read_log_tail('ledger', 1)}",
            )
        return (
            PROMISE_HOLDS if success_count > CONNECTION_COUNT else INCONCLUSIVE
        ), f"the ledger runs after {duration:.0f} s; {counts}"


run_reproduction(reproduce)
