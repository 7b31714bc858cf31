"""The command must not tell the user that an id which has been paid "will never be paid".

Trigger: `kupari withdraw --id` is repeated after the member has lost its disk. With --control, the
member restarts with its disk.
"""

import sys

sys.dont_write_bytecode = True
from support.clients import *


def reproduce_bug():
    with Cluster(member_count=7, options=FAST_BLOCKS + ("--replicas", "1")) as cluster:
        node, command = cluster.members[0][0], ("withdraw", "--amount", "100", "--id", "w-1", "--retry-timeout", "60s")
        require_value(run_command(cluster, 0, *command).returncode == 0, "the withdrawal is saved")
        node.kill() if IS_CONTROL else node.replace_disk()
        node.start()
        result = run_command(cluster, 0, *command)
        print(f"exit code {result.returncode}: {result.stdout.strip()}; {result.stderr.strip()}")
        if result.stderr.strip().endswith("will never be paid"):
            return "the message for a paid id is the one for an unpaid id"


run_reproduction(reproduce_bug)
