# fixed:
# fixed: --whole-file
"""The `dd` commands of docs/storage.md repair a local and an archived history entry of an archiving node without a sibling.

The data volume is a tmpfs in a private mount namespace. It has room for the node's files, but not for the archived history.
With `--whole-file`, the operator first fills it by copying the whole history, and restarts the node.
With `--control`, the volume has room for the whole history.
"""

import re

from support.operator_commands import *

MANUAL_FILE = pathlib.Path(__file__).resolve().parents[3] / "docs" / "storage.md"
NAMESPACE_VARIABLE = "KUPARI_HAS_MOUNT_NAMESPACE"
# A start that recreates the entry from both generations writes a third log, as large as they are together.
VOLUME_MIB = 128 if IS_CONTROL else 36
LOCAL_HISTORY_MIB = 8


def enter_mount_namespace() -> None:
    if NAMESPACE_VARIABLE not in os.environ:
        command = ["unshare", "--mount", "--propagation", "private"] + (["--map-root-user"] if os.getuid() else [])
        require_value(subprocess.run([*command, "true"], check=False).returncode == 0, "unshare can create a namespace")
        os.execvpe(command[0], [*command, sys.executable, *sys.argv], {**os.environ, NAMESPACE_VARIABLE: "1"})


def repair_history(cluster: Cluster, node: Server) -> str | None:
    for _ in range(50):
        require_value(
            wait_until(lambda: shutil.disk_usage(node.data_directory).free > 3 << 20, 30), "archiving frees space"
        )
        rows = [
            {
                "id": os.urandom(8).hex(),
                "payee": "member-1",
                "amount_minor": "1",
                "metadata": {"note": os.urandom(490).hex()},
            }
            for _ in range(1000)
        ]
        require_value(
            wait_until(lambda: node.call_api("POST", "/v1/payments/bulk?wait=30s", rows, 40).status == 200, 60),
            "the rows are accepted",
        )
    backup_directory = create_backup(cluster, node)
    backup_history, history = (os.path.join(path, "history") for path in (backup_directory, node.data_directory))
    invert_byte(history, os.path.getsize(backup_history) - (2 << 20))
    require_value(
        cluster.run_command("verify", "--config", node.config_file).returncode != 0, "verify finds the damage"
    )
    submit_saved_payment(node, "before", "member-1", 1)
    if "--whole-file" in sys.argv:
        # A running archiver may free the range during the copy.
        stop_server(node)
        command = ["dd", f"if={backup_history}", f"of={history}", "bs=1M", "conv=notrunc,fsync"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        require_value(IS_CONTROL or "No space left" in result.stderr, f"dd fills the volume, got {result.stderr}")
        node.start()
        if not cluster.wait_until_ready([node], 30):
            return f"after a restart, the node waits on {node.get_status().get('waiting_on')!r}"
    segment = min(pathlib.Path(cluster.root_directory, "archive").glob("history-*"))
    invert_byte(segment, 100)
    _, start, end, _ = segment.name.split("-")
    variables = {
        "BACKUP": backup_directory,
        "DATA": node.data_directory,
        "SEGMENT": segment,
        "START": start,
        "END": end,
    }
    section = MANUAL_FILE.read_text().split("### A damaged history entry")[1].split("\n## ")[0]
    for block in re.findall("```sh\n(.*?)```", section, re.DOTALL):
        environment = {**os.environ, **variables}
        result = subprocess.run(["sh", "-c", block], env=environment, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            return f"the manual's command fails: {result.stderr}"
    result = cluster.run_command("verify", "--config", node.config_file)
    return f"the history stays damaged: {result.stderr}" if result.returncode != 0 else None


def reproduce_bug() -> str | None:
    enter_mount_namespace()
    cluster = create_cluster()
    node = cluster.members[0][0]
    enable_archive(node, os.path.join(cluster.root_directory, "archive"), LOCAL_HISTORY_MIB)
    os.makedirs(node.data_directory, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={VOLUME_MIB}m", "tmpfs", node.data_directory], check=True)
    with cluster:
        try:
            return repair_history(cluster, node)
        finally:
            node.kill()
            subprocess.run(["umount", node.data_directory], check=True)


run_reproduction(reproduce_bug)
