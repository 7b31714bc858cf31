"""A user who may write the output directory can repeat `genesis assemble`, although another user owns `addresses.json`.

strace makes `fchown` fail as it does for that user, so the scenario needs no second account. A file that only its owner and group
may read must stay unchanged. With --control, `fchown` succeeds.
"""

import os

from support.restore import *


def reproduce_bug() -> str | None:
    network = Network(replica_count=1)
    tracer = [] if IS_CONTROL else ["strace", "-f", "-o", os.devnull, "-e", "inject=fchown:error=EPERM"]
    command = [*tracer, network.binary, *network.assemble_arguments]
    with network:
        path = pathlib.Path(network.directory, "addresses.json")
        for mode, is_success_expected in [(0o640, IS_CONTROL), (0o664, True)]:
            path.chmod(mode)
            inode = path.stat().st_ino
            result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
            actual = (result.returncode == 0, path.stat().st_ino != inode, path.stat().st_mode & 0o777)
            if actual != (is_success_expected, is_success_expected, mode):
                return f"with mode {mode:o}, (has_succeeded, is_replaced, mode) is {actual}: {result.stderr.strip()}"
        return None


run_reproduction(reproduce_bug)
