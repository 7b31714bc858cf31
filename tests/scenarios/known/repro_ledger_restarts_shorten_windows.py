"""A ledger whose clock is ahead adds a block 5 s after each start, so restarts shorten every window that counts blocks.

The block interval is 30 s. Needs faketime. `--control` keeps the correct clock.
"""

from support.prelude import *

BLOCK_INTERVAL_SECONDS = 30
RESTART_COUNT = 4


def reproduce_bug():
    with create_cluster(block_interval=f"{BLOCK_INTERVAL_SECONDS}s") as cluster:
        start_time = time.monotonic()
        first_height = require_value(wait_until(lambda: get_ledger_state(cluster).get("height"), 40), "a block exists")
        for _ in range(RESTART_COUNT):
            cluster.ledger.kill()
            start_with_faketime(cluster, cluster.ledger, "+0" if IS_CONTROL else "+1m")
            require_value(wait_until(lambda: get_ledger_state(cluster).get("height"), 30), "the ledger answers")
            time.sleep(6)
        block_count = get_ledger_state(cluster)["height"] - first_height
        duration = time.monotonic() - start_time
        if block_count > duration // BLOCK_INTERVAL_SECONDS + 1:
            return f"the ledger added {block_count} blocks in {duration:.0f} s, with an interval of {BLOCK_INTERVAL_SECONDS} s"


run_reproduction(reproduce_bug)
