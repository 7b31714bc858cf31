"""After a rollback, each confirmation takes CPU time in proportion to the length of the queue.

Two members are restored, with a short and a long queue of scheduled payments. With `--control` both queues are short.
"""

from support.prelude import *

SHORT_QUEUE_COUNT = 1_000
LONG_QUEUE_COUNT = SHORT_QUEUE_COUNT if IS_CONTROL else 100_000
CONFIRMATION_COUNT = 100
MAX_CPU_RATIO = 5


def get_cpu_ms(node: Server) -> float:
    user_ticks, system_ticks = pathlib.Path(f"/proc/{node.process.pid}/stat").read_text().split()[13:15]
    return (int(user_ticks) + int(system_ticks)) * 1000 / os.sysconf("SC_CLK_TCK")


def measure_confirmation_ms(cluster: Cluster, node: Server, queued_count: int) -> float:
    """Returns the mean CPU time of a confirmation after `node` is restored with `queued_count` payments."""
    fields = {"payee": "member-3", "amount_minor": "1", "process_after": format_time(time.time() + 3600)}
    for start in range(0, queued_count, SHORT_QUEUE_COUNT):
        rows = [{"id": f"row-{start + index}", **fields} for index in range(SHORT_QUEUE_COUNT)]
        is_accepted = wait_until(
            lambda rows=rows: node.call_api("POST", "/v1/payments/bulk", rows, 30).status == 200, 60
        )
        require_value(is_accepted, "the node accepts the bulk request")
    restore_member(cluster, node.member, create_backup(cluster, node))
    require_value(get_payment(node, "row-0").get("waiting_on") == "confirmation", "the restored queue is held")
    start_ms = get_cpu_ms(node)
    for index in range(CONFIRMATION_COUNT):
        response = node.call_api("POST", f"/v1/payments/row-{index}/confirm", timeout=30)
        require_value(response.status == 200, f"the confirmation succeeds: {response.body}")
    return (get_cpu_ms(node) - start_ms) / CONFIRMATION_COUNT


def reproduce_bug() -> str | None:
    with create_cluster() as cluster:
        short_ms = measure_confirmation_ms(cluster, cluster.nodes[0], SHORT_QUEUE_COUNT)
        long_ms = measure_confirmation_ms(cluster, cluster.nodes[1], LONG_QUEUE_COUNT)
    summary = (
        f"a confirmation takes {short_ms:.1f} ms of CPU time with {SHORT_QUEUE_COUNT} queued payments, "
        f"and {long_ms:.1f} ms with {LONG_QUEUE_COUNT}"
    )
    print_log(summary)
    return summary if long_ms > MAX_CPU_RATIO * short_ms else None


run_reproduction(reproduce_bug)
