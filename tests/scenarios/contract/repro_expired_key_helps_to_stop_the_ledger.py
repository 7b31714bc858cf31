"""A key that no longer counts toward f must not help one dishonest member to stop the ledger.

A thief with the node key of member 2 of 4 names a block that never existed, in one request. The firm freezes and replaces that key.
More than a closing window after the last handover, dishonest member 3 sends the same request. The ledger exits, and refuses
to start again until it is restored.

--control: the thief sends no request.
"""

import struct
import time

from ledger_client import call_ledger, create_authorization, create_signer
from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction, wait_until
from support.replaced_key import replace_stolen_key

VICTIM, DISHONEST, WINDOW_SECONDS = 2, 3, 10


def name_unknown_block(network, member):
    """Sends an `UpdateQuery` whose `after` is an invented block, without a view."""
    authorization = create_authorization(network, create_signer(network, network[member].key_file, member))
    query = struct.pack("<QQBQBQ", 7, 1_000_000, 0, 0, 0, int(time.time() * 1000))
    try:
        status, _, body = call_ledger(network, "POST", "/v1/updates", query, authorization)
    except OSError as error:
        return print_log(f"member {member} gets no answer: {error!r}")
    require_value(b"1000000" in body, f"the ledger lacks the block, got {status} {body}")
    print_log(f"member {member} gets {status}")


def reproduce_bug():
    with Network(closing_window=f"{WINDOW_SECONDS}s") as network:
        network[VICTIM].require_payment("before", "m0", 1)
        if not IS_CONTROL:
            name_unknown_block(network, VICTIM)
        replace_stolen_key(network[VICTIM])
        network[VICTIM].require_payment("after", "m0", 1)
        require_value(network.wait_for_committee(network.firms), "the handovers end")
        time.sleep(2.5 * WINDOW_SECONDS)
        print_log("member status:", {key: it for key, it in network.get_member_status().items() if "epoch" in key})
        require_value(network.ledger.is_running(), "the ledger runs before the last request")

        name_unknown_block(network, DISHONEST)
        if not wait_until(lambda: not network.ledger.is_running(), 5):
            return None
        network.ledger.start()
        has_exited = bool(wait_until(lambda: not network.ledger.is_running(), 10))
        return f"the ledger has exited, and at its restart {has_exited=}: {network.ledger.read_log_tail(1)}"


run_reproduction(reproduce_bug)
