"""A node of 8f61887e aborts when it saves a payment with over 64 KiB of actions. This release must apply that log."""

import concurrent.futures
import copy
import os

from common import *

REPLACEMENT_COUNT = 700


def create_client(node, name, **rules):
    client = copy.copy(node)
    client.token = node.call_api("POST", "/v1/tokens", {"name": name, **rules}, 20).body["token"]
    return client


def reproduce_bug():
    main_binary, path = os.environ["KUPARI_MAIN_BINARY"], "/v1/payments/hold"
    with create_cluster(main_binary) as cluster, concurrent.futures.ThreadPoolExecutor(128) as executor:
        node = cluster.members[0][0]
        clerk = create_client(node, "erp", permissions=["pay"], approval_above_minor="1")
        require_value(clerk.submit_payment("hold", "member-1", 500, hold=True).status == 202, "the hold is queued")
        for index in range(REPLACEMENT_COUNT):
            name = f"approver-{index}-".ljust(64, "x")
            approver = create_client(node, name, permissions=["approve"])
            require_value(approver.call_api("POST", path + "/approve", timeout=20).status == 200, "it is approved")
            executor.submit(node.call_api, "DELETE", f"/v1/tokens/{name}", timeout=20)
            is_suspended = wait_until(lambda: node.call_api("GET", path).body.get("waiting_on") == "approval", 20, 0.002)
            require_value(is_suspended, "the revocation suspends it")
        for action in ("approve", "release"):
            node.call_api("POST", f"{path}/{action}", timeout=20)
        require_value(wait_until(lambda: node.process.poll() is not None, 30), "the node of 8f61887e aborts")

        node.kill()
        node.binary = os.environ["KUPARI_BINARY"]
        node.start()
        if not wait_until(lambda: node.get_payment_status("hold") in ("saved", "settled"), 60):
            return f"the upgraded node does not show the payment as saved; its log has {read_errors(node, 2)}"


run_reproduction(reproduce_bug)
