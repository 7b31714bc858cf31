"""A restarted ledger must sync its data directory before it serves or replaces the state that it finds there.

The killed process may have renamed `state` without syncing the directory. strace records the order of the next one's system calls.
`--control` requires only a sync at any time, which the next block provides.
"""

import re
import signal
import subprocess

from support.prelude import *


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        ledger, trace_file = cluster.ledger, pathlib.Path(cluster.root_directory, "trace")
        height = get_ledger_state(cluster)["height"]
        ledger.kill()
        options = ["-f", "-y", "--successful-only", "-e", "trace=/^(fsync|accept4?|rename.*)$", "-o", trace_file]
        command = ["strace", *options, *ledger.prepare_command()]
        process = subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True)
        try:
            require_value(
                wait_until(lambda: get_ledger_state(cluster).get("height", 0) > height + 4, 60), "the ledger continues"
            )
        finally:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        trace, directory = trace_file.read_text(), re.escape(os.path.realpath(ledger.data_directory))
        sync = require_value(re.search(rf"fsync\(\d+<{directory}>\)", trace), "the trace has a sync of the directory")
        first_use = require_value(re.search(r'accept4?\(.*|rename.*/state".*', trace), "the trace has a connection")
        if not IS_CONTROL and first_use.start() < sync.start():
            return f"the first sync of the data directory follows {first_use[0]}"
        return None


run_reproduction(reproduce_bug)
