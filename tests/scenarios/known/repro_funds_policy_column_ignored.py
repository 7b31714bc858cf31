"""A row with `on_insufficient_funds` set to `refuse` is queued, and paid when funds arrive.

docs/queue.md: "The options have the same names in the API and in payment files." The column is only reported as ignored.
`--control` passes the policy as the command's option.
"""

from support.client_calls import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        text = f"id,payee,amount,on_insufficient_funds\nrent,member-1,{DEPOSIT // 100 + 1}.00,refuse\n"
        options = ["--on-insufficient-funds", "refuse"] if IS_CONTROL else []
        path = write_file(cluster, "run.csv", text)
        result = run_client(cluster, [node], "pay", "--file", path, "--yes", "--wait", "10s", *options)
        print_log(result.stdout, result.stderr)
        status = node.get_payment_status("rent")
        require_value(status in ("queued", "refused", "not_found"), f"the status is {status}")
        submit_saved_payment(cluster.nodes[2], "incoming", "member-0", 100)
        if status == "queued" and wait_until(lambda: node.get_payment_status("rent") in PAID_STATUSES, 20):
            return "the unfunded row asked for a refusal, but stayed queued and was paid after the run"


run_reproduction(reproduce_bug)
