"""After a restore, a repeated payment run pays a cancelled row whose last result was `unknown`.

A proxy replaces the first run's answer with 502. The row is cancelled, every node loses power, and the member is restored.
`--control` lets the first run get its answer.
"""

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster:
        node, payee = cluster.nodes[:2]
        backup_directory = create_backup(cluster, node)
        run_file, proxy = os.path.join(cluster.root_directory, "run.csv"), Proxy(f"127.0.0.1:{node.port}")
        due_time = time.time() + 20
        with open(run_file, "w") as output:
            output.write(f"id,payee,amount,process_after\nrow-a,member-1,7.00,{format_time(due_time)}\n")
        os.environ["KUPARI_TOKEN"] = node.token

        def fail_bulk_response(data):
            if data.startswith(b"POST /v1/payments/bulk") and not IS_CONTROL:
                proxy.mode = "bad_gateway"

        def send_file(url):
            result = cluster.run_command("pay", "--file", run_file, "--yes", "--url", url, "--retry-timeout", "3s")
            print_log(f"exit code {result.returncode}:", (result.stdout + result.stderr).strip().splitlines()[-3:])

        proxy.request_filter = fail_bulk_response
        send_file(proxy.url)
        require_value(cancel_payment(node, "row-a").status == 200, "the cancellation gets 200")
        for other in cluster.nodes:
            other.kill()
        for other in cluster.nodes[1:]:
            other.start()
        restore_member(cluster, 0, backup_directory)
        send_file(f"http://127.0.0.1:{node.port}")
        if wait_until(lambda: "row-a" in list_received_ids(payee), max(0, due_time - time.time()) + 5, 0.5):
            return "the repeated run paid a cancelled row without --confirm-rolled-back"


run_reproduction(reproduce_bug)
