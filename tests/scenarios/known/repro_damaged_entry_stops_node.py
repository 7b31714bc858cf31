# fixed:
# fixed: --spelling
"""Importing a receipt whose history entry is damaged stops the whole node, instead of failing only that request.

`--spelling` retries an id of that entry in another Unicode form instead. `--control` reads the same entry with a GET.
"""

from support.storage import *


def reproduce_bug():
    with create_cluster() as cluster:
        payer, payee = cluster.nodes[:2]
        payment_id = "Mu\u0308ller-1"
        sequence = submit_saved_payment(payer, payment_id, "member-1", 5)["sequence"]
        receipt_path = f"/v1/receipts/member-0/{sequence}"
        receipt = payer.call_api("GET", receipt_path)
        require_value(receipt.status == 200, f"the receipt is exported, got {receipt.body}")
        fill_history(payer)
        node = payer if "--spelling" in sys.argv else payee
        time.sleep(2)
        node.kill()
        invert_byte(os.path.join(node.data_directory, "history"), 60)
        start_member(cluster, node.member)
        deadline, unready_count, sample_count, cause = time.time() + 15, 0, 0, None
        while time.time() < deadline:
            if IS_CONTROL:
                response = node.call_api("GET", receipt_path)
            elif node is payer:
                response = node.submit_payment("M\u00fcller-1", "member-1", 5)
            else:
                response = node.call_api("POST", "/v1/receipts", receipt.body)
            time.sleep(0.25)
            status = node.get_status()
            sample_count += 1
            if not status.get("ready"):
                unready_count, cause = unready_count + 1, status.get("waiting_on")
        print_log("last response:", response.status, response.body.get("detail"))
        if unready_count:
            return f"while a client retries one 503, the member is down in {unready_count} of {sample_count} samples: {cause}"


run_reproduction(reproduce_bug)
