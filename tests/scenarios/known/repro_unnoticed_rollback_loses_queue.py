# fixed:
# fixed: --power-loss
"""A rollback that the node cannot notice loses an accepted payment, and no new event tells the client to submit it again.

A member's only node accepts a payment without a quorum, so no header follows it. Its volume is then reverted to a snapshot.
--power-loss zeroes the log's later frames instead, and reverts `durable-end` unless the node has synced it since. That must be reported as a rollback.
With --control, the snapshot is a plain copy, or `durable-end` is not reverted.
"""

from support.prelude import *


def trace_end_record(node: Server) -> pathlib.Path:
    """Makes the next start of `node` log its writes and syncs of `durable-end`, and returns the path of that log."""
    trace_path, command = pathlib.Path(node.config_file).with_name("strace.log"), node.prepare_command()
    options = [
        "-o",
        trace_path,
        "-e",
        "trace=pwrite64,fdatasync",
        "-P",
        os.path.join(node.data_directory, "durable-end"),
    ]
    node.prepare_command = lambda: ["strace", "-D", "-f", "-qq", "--seccomp-bpf", *options, *command]
    return trace_path


def destroy_log_end(node: Server, snapshot_directory: str, is_end_synced: bool) -> None:
    """Overwrites the files in place, so that the node does not take them for a copy."""
    node.kill()
    for name in ["log-0", "log-1"] + ["durable-end"] * (not IS_CONTROL and not is_end_synced):
        path = pathlib.Path(node.data_directory, name)
        if path.exists():
            contents = pathlib.Path(snapshot_directory, name).read_bytes().ljust(path.stat().st_size, b"\0")
            with path.open("r+b") as data_file:
                data_file.write(contents)


def submit_unfunded_payment(node: Server, payment_id: str) -> None:
    require_value(
        wait_until(lambda: node.submit_payment(payment_id, "member-1", 2 * DEPOSIT).status == 202, 30, 0.2),
        f"{payment_id} is accepted",
    )


def reproduce_bug() -> str | None:
    cluster = create_cluster()
    node, is_power_loss = cluster.nodes[0], "--power-loss" in sys.argv
    trace_path = is_power_loss and trace_end_record(node)
    with cluster:
        submit_saved_payment(node, "first", "member-1", 1)
        cluster.partition_members([0], [1, 2, 3])
        require_value(
            wait_until(lambda: get_member_status(node).get("connected_member_count") == 1, 30), "member 0 is isolated"
        )
        # The commit of this payment also makes every earlier header and endorsement durable.
        submit_unfunded_payment(node, "earlier")
        snapshot_directory = cluster.copy_disks(0)[0]
        trace_offset = trace_path and len(require_value(trace_path.read_text(), "strace logs the writes"))
        submit_unfunded_payment(node, "lost")
        is_end_synced = trace_path and "fdatasync" in trace_path.read_text()[trace_offset:].partition("pwrite64")[2]
        restart_count = len(list_events(node, "member.restarted"))
        if is_power_loss:
            destroy_log_end(node, snapshot_directory, is_end_synced)
        else:
            node.replace_disk(snapshot_directory, is_volume_snapshot=not IS_CONTROL)
        cluster.partition_members()
        node.start()
        require_value(cluster.wait_until_ready([node], 60), "member 0 is ready")
        if len(list_events(node, "member.restarted")) != restart_count + 1:
            return (
                f"a payment that got 202 is {node.get_payment_status('lost')}, and the feed has no new member.restarted"
            )
        if is_power_loss and not list_events(node, "member.rolled_back"):
            return f"a payment that got 202 is {node.get_payment_status('lost')}, and no rollback is reported"
        return None


run_reproduction(reproduce_bug)
