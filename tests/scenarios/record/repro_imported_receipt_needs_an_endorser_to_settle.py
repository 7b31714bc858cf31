# open:
"""A payee that holds a receipt can settle its payment alone.

The payee is cut off from the other members while it is paid, and imports the receipt. All others then stop for good.
`--control` reconnects the payee before that.
"""

from record_cluster import Cluster, require_value, run_reproduction, wait_until


def reproduce_bug(is_control):
    with Cluster([10**6] * 4, [1] * 4, ["--block-interval", "500ms", "--settlement-interval", "9999h"]) as cluster:
        payee, payer, *_ = nodes = cluster.nodes
        links = [(payee.name, other.name) for other in nodes[1:]]
        cluster.send_command("rules", dict.fromkeys(links + [link[::-1] for link in links], "reset"))
        body = {"id": "invoice-1", "payee": "member-0", "amount_minor": "500"}
        is_saved = wait_until(lambda: payer.call_api("POST", "/v1/payments?wait=5s", body).status == 201, 60)
        require_value(is_saved, "the payment is saved")
        sequence = payer.call_api("GET", "/v1/payments/invoice-1").body["sequence"]
        receipt = payer.call_api("GET", f"/v1/receipts/member-1/{sequence}").body
        if is_control:
            cluster.send_command("rules", {})
            require_value(
                wait_until(lambda: payee.call_api("GET", f"/v1/receipts/member-1/{sequence}").status == 200, 60),
                "catch-up",
            )
        for node in nodes[1:]:
            node.kill()
        require_value(
            wait_until(lambda: payee.call_api("POST", "/v1/receipts", receipt).status == 202, 30), "the import"
        )
        payee.kill()
        result = cluster.run_command("settle", "--config", payee.config_file, "--timeout", "20s")
        if "whose receipt was imported" in result.stderr:
            return result.stderr.strip()
        require_value(result.returncode == 0, f"settle: {result.stderr}")


run_reproduction(reproduce_bug)
