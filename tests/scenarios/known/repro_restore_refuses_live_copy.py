"""`kupari restore` refuses a plain copy of a running node, although the copy holds every payment.

The files are copied in alphabetical order, as by rsync, and the node takes one snapshot between `history` and `log-0`.
A node that is started on the same copy recovers all of it. With `--control`, the payments precede the copy of `history`.
"""

from support.operator_commands import *
from support.storage import submit_bulk


def read_generation_number(node):
    paths = pathlib.Path(node.data_directory).glob("log-[01]")
    return max(int.from_bytes(path.read_bytes()[:8], "little") for path in paths)


def pay_until_snapshot(node, prefix):
    number = read_generation_number(node)
    for index in range(40):
        submit_bulk(node, f"{prefix}-{index}", 500)
        if read_generation_number(node) > number:
            return
    raise SetupError("the node takes no snapshot")


def reproduce_bug():
    with create_cluster() as cluster:
        node, copy_directory = cluster.members[0][0], pathlib.Path(cluster.root_directory, "copy")
        copy_directory.mkdir()
        pay_until_snapshot(node, "earlier")
        response = node.submit_payment("scheduled", "member-1", 1, process_after=format_time(time.time() + 3600))
        require_value(response.status == 202, f"the scheduled payment is accepted, got {response.body}")
        for path in sorted(pathlib.Path(node.data_directory).glob("[a-z]*")):
            if path.name == ("history" if IS_CONTROL else "log-0"):
                pay_until_snapshot(node, "concurrent")
            subprocess.run(["cp", "-a", path, copy_directory], check=True)
        node.replace_disk()
        result = cluster.run_command("restore", "--config", node.config_file, "--backup-directory", str(copy_directory))
        if result.returncode == 0:
            start_member(cluster, 0)
            statuses = [node.get_payment_status(name) for name in ("scheduled", "concurrent-0-0")]
            if statuses[0] == "queued" and statuses[1] in ("queued", "sent", "saved", "settled"):
                return None
            return f"after the restore, the scheduled and a concurrent payment are {statuses}"
        node.replace_disk(copy_directory, is_volume_snapshot=False)
        start_member(cluster, 0)
        require_value(node.get_payment_status("scheduled") == "queued", "a start on the copy keeps the queue")
        return f"a node starts on the copy with its queue, but restore fails: {result.stderr.strip()}"


run_reproduction(reproduce_bug)
