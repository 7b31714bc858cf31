"""A ledger that restarts more often than its block interval still produces blocks."""

from support.prelude import *

BLOCK_INTERVAL_SECONDS = 14
UPTIME_SECONDS = 10
RESTART_COUNT = 4


def reproduce_bug() -> str | None:
    with create_cluster(block_interval=f"{BLOCK_INTERVAL_SECONDS}s") as cluster:

        def get_height() -> int:
            return get_ledger_state(cluster).get("height", 0)

        heights = []
        for _ in range(RESTART_COUNT):
            cluster.ledger.kill()
            cluster.ledger.start()
            heights.append(require_value(wait_until(get_height, 30), "the ledger answers"))
            if wait_until(lambda: get_height() > heights[0], UPTIME_SECONDS):
                return None
        return f"the height is still {heights[0]} after {RESTART_COUNT} runs of {UPTIME_SECONDS} s"


run_reproduction(reproduce_bug)
