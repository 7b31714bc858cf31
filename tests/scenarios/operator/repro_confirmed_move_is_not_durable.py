"""A data directory moves "without a rollback" (docs/operations.md), also if the machine loses power afterwards.

Neither `cp` nor `mv` syncs what it writes. So `kupari node confirm-move` must sync every file and directory of the copy, its
parent and the configuration file. strace records those calls.
"""

from support.founded_network import *


def reproduce_bug():
    strace = require_value(shutil.which("strace"), "strace is installed")
    with Network() as network:
        firm, node = network[0], network[0].nodes[0]
        firm.require_payment("earlier", "m1", 5)
        require_value(node.submit_payment("hold", "m1", 700, wait=0, hold=True)[0] == 202, "m0 queues the hold")
        node.stop()
        copy = shutil.copytree(node.data_directory, network.directory / "volume" / "data").resolve()
        set_config_value(node.config_file, "data_directory", str(copy))
        trace_file = network.directory / "syncs.txt"
        tracer = [strace, "-f", "-y", "-o", trace_file, "-e", "trace=fsync,fdatasync"]
        command = [network.binary, "node", "confirm-move", "--config", node.config_file]
        require_value(subprocess.run(tracer + command, check=False).returncode == 0, "the move is confirmed")
        synced_paths = set(map(pathlib.Path, re.findall(r"sync\(\d+<([^>]+)>", trace_file.read_text())))
        if unsynced_paths := {node.config_file.resolve(), copy.parent, copy, *copy.rglob("*")} - synced_paths:
            return f"a power loss after the confirmation can lose {sorted(it.name for it in unsynced_paths)}"
        shutil.rmtree(node.data_directory)
        node.start()
        firm.require_ready()
        if (payment := node.get_payment("hold")[1]).get("waiting_on") != "release":
            return f"after the confirmed move, the hold is {payment}"


run_reproduction(reproduce_bug)
