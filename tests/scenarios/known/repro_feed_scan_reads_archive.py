# fixed:
# fixed: --hung
"""A member keeps paying while the scan for `feed.corrected` waits for its archive, because new ids never read a segment.

Needs strace and KUPARI_OLD_BINARY. The scan starts with the upgraded ledger's first block. From then on each read of a segment
fails with EIO, or with `--hung` blocks. The correction must follow once the archive is back. `--control` injects no fault.
"""

from support.operator_commands import *
from support.storage import fill_history


def inject_read_fault(node, segments):
    """Returns the strace process that injects the fault into each read of `segments` by `node`."""
    fault = "delay_enter=1ms" if IS_CONTROL else "delay_enter=60s" if "--hung" in sys.argv else "error=EIO"
    command = ["strace", "-f", "-o", os.devnull, "-p", str(node.process.pid), *(f"-P{path}" for path in segments)]
    command += ["-e", "trace=pread64", "-e", f"inject=pread64:{fault}"]
    tracer = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    require_value(any("attached" in line for line in tracer.stderr), "strace attaches")
    return tracer


def reproduce_bug():
    options = ["--replicas", "1", "--block-interval", "500ms", "--deposit", str(DEPOSIT)]
    with Cluster(os.environ["KUPARI_OLD_BINARY"], options=options) as cluster:
        node, archive_directory = cluster.nodes[0], pathlib.Path(cluster.root_directory, "archive")
        require_value(cluster.submit_deposit(0, 30, "deposit"), "the deposit succeeds")
        require_value(wait_until(lambda: get_saved_balance(node) == DEPOSIT + 30, 30), "member 0 has the deposit")
        fill_history(node)
        stop_server(cluster.ledger)
        enable_archive(node, archive_directory)
        upgrade_servers(cluster, cluster.nodes)
        require_value(wait_until(pathlib.Path(node.data_directory, "archive.json").exists, 60), "member 0 archives")
        require_value(wait_until(lambda: get_saved_balance(node), 60), "member 0 has recovered")
        tracer = inject_read_fault(node, archive_directory.glob("history-*"))
        try:
            upgrade_servers(cluster, [cluster.ledger])
            height = require_value(wait_until(lambda: get_ledger_state(cluster).get("height"), 30), "the ledger runs")
            require_value(wait_until(lambda: get_ledger_state(cluster)["height"] > height + 4, 60), "blocks follow")
            if not wait_until(lambda: node.submit_payment("new", "member-1", 1, wait=2).status == 201, 30):
                return "a payment with a new id is not saved within 30 s"
        finally:
            tracer.kill()
            tracer.wait()
        corrections = wait_until(lambda: list_events(node, "feed.corrected"), 60, 0.5) or []
        if [correction["amount_minor"] for correction in corrections] != ["30"]:
            return f"the corrections are {corrections}, expected one of 30"


run_reproduction(reproduce_bug)
