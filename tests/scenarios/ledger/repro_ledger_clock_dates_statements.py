# fixed:
# fixed: --without-members
"""One wrong clock must not date a statement. Only the ledger's wall clock is wrong; all 10 nodes have the right time.

Cases: the clock is one day ahead from the first block; it drifts ahead by under 2 s per block; it is one day behind
when the ledger returns from a 20 s outage. With --control, the offset stays 0 in all three.
With --without-members, the clock is ahead from the first block, and a deposit settles before any node has started.
"""

import contextlib
import datetime

from support.ledger_network import *

# isort: split
from support.devnet import get_faketime_library

MAX_ERROR_SECONDS = 8


class ClockedNetwork(Network):
    def __init__(self, offset_seconds):
        super().__init__()
        self.offset_file = os.path.join(self.root_directory, "offset")
        self.set_clock_offset(offset_seconds)
        library = get_faketime_library()
        self.ledger.binary = os.path.join(self.root_directory, "ledger-wrapper")
        with open(self.ledger.binary, "w") as script:
            script.write(
                f"#!/bin/sh\nLD_PRELOAD='{library}' FAKETIME_TIMESTAMP_FILE={self.offset_file} FAKETIME_NO_CACHE=1 "
                f'FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 exec {self.binary} "$@"\n'
            )
        os.chmod(self.ledger.binary, 0o755)

    def set_clock_offset(self, offset_seconds):
        with open(self.offset_file + ".new", "w") as offset_file:
            offset_file.write("%+d\n" % (0 if IS_CONTROL else offset_seconds))
        os.replace(self.offset_file + ".new", self.offset_file)

    def measure_statement_error(self, payment_id):
        """Settles one payment, and returns its statement's `settled_at` minus the real time, in seconds."""
        node = self.members[0][0]
        statement_count = len(list_statements(node))
        submit_saved_payment(node, payment_id, 1, 100)
        node.call_api("POST", "/v1/settlements")
        statement = require_value(
            wait_until(lambda: (list_statements(node) or [])[statement_count:], 20), "a statement appears"
        )[0]
        return round(datetime.datetime.fromisoformat(statement["settled_at"]).timestamp() - time.time())


def reproduce_fault():
    errors = {}
    with ClockedNetwork(86_400) as network:
        network.wait_for_blocks(10)
        errors["ahead from the first block"] = network.measure_statement_error("first")
        print("clock warnings of the ledger:", len(find_log_lines(network.ledger, "system clock")))
        network.set_clock_offset(0)
        network.wait_for_blocks(10)
        errors["the same ledger after its clock was corrected"] = network.measure_statement_error("second")
    with ClockedNetwork(0) as network:
        for offset_seconds in range(1, 31):
            network.set_clock_offset(offset_seconds)
            network.wait_for_blocks(1)
        errors["drift"] = network.measure_statement_error("first")
        print("clock warnings of the ledger:", len(find_log_lines(network.ledger, "system clock")))
    with ClockedNetwork(0) as network:
        network.ledger.kill()
        network.set_clock_offset(-86_400)
        time.sleep(20)
        network.ledger.start()
        network.wait_for_blocks(14)
        errors["behind after a 20 s outage"] = network.measure_statement_error("first")
    print("error of settled_at in seconds:", errors)
    wrong_cases = {name: error for name, error in errors.items() if abs(error) > MAX_ERROR_SECONDS}
    return wrong_cases and f"the ledger's clock alone dated statements, in seconds: {wrong_cases}"


def reproduce_future_lower_bound():
    network = ClockedNetwork(86_400)
    with contextlib.ExitStack() as stack:
        stack.push(network)
        network.ledger.start()
        require_value(network.credit_wallet(1, 7, "credit").returncode == 0, "the credit succeeds")
        require_value(network.deposit_funds(1, 7, "deposit").returncode == 0, "the deposit succeeds")
        network.wait_for_blocks(6)
        network.set_clock_offset(0)
        for node in network.nodes:
            node.start()
        require_value(network.wait_until_ready(network.nodes, 90), "every node is ready")
        require_value(wait_until(lambda: list_statements(network.members[0][0]), 20), "the deposit has a statement")
        network.wait_for_blocks(6)
        error = network.measure_statement_error("later")
        if abs(error) > MAX_ERROR_SECONDS:
            return f"every clock is correct again, but settled_at of a new statement is off by {error} s"


run_reproduction(reproduce_future_lower_bound if "--without-members" in sys.argv else reproduce_fault)
