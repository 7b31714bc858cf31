"""A removed `archive.json` is not noticed or named, and the next start discards the intact log.

`--control` keeps the file.
"""

from support.operator_commands import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        enable_archive(node, os.path.join(cluster.root_directory, "archive"))
        stop_server(node)
        start_member(cluster, 0)
        for batch_index in range(20):
            rows = [
                {
                    "id": f"{batch_index}-{index}",
                    "payee": "member-1",
                    "amount_minor": "1",
                    "metadata": {"note": os.urandom(400).hex()},
                }
                for index in range(500)
            ]
            require_value(
                node.call_api("POST", "/v1/payments/bulk?wait=20s", rows, 30).status == 200, "the bulk request succeeds"
            )
        time.sleep(3)
        require_value(node.get_node_status().get("archived_bytes"), "the node has archived a segment")
        if not IS_CONTROL:
            os.remove(os.path.join(node.data_directory, "archive.json"))
        time.sleep(3)
        response = node.submit_payment("scheduled", "member-1", 100, process_after=format_time(time.time() + 3600))
        if response.status == 503 and "archive.json" in str(node.get_status().get("waiting_on")):
            return None
        require_value(response.status == 202, f"the scheduled payment is accepted, got {response.body}")
        verification = cluster.run_command("verify", "--config", node.config_file)
        stop_server(node)
        node.start()

        def is_payment_lost():
            node.call_api("GET", "/v1/events?limit=1")
            return node.get_payment_status("scheduled") == "not_found"

        if wait_until(is_payment_lost, 15, 0.5):
            return f"the acknowledged payment is 404 after a restart; verify said: {verification.stderr.strip()}"


run_reproduction(reproduce_bug)
