# open:
"""A payment with more than 64 KiB of recorded actions aborts all nodes of its member, and does so at every restart.

Each revocation of the token that approved a queued payment, and each new approval, adds an action to the payment.
The script replaces the approver's token 700 times while one hold is queued, and then releases the hold.
A correct node either refuses one of those calls, or pays the hold. In both cases the member keeps running.

--control: 650 replacements, which stay below 64 KiB.
"""

import concurrent.futures
import time

from limits_support import *

REPLACEMENT_COUNT = 650 if IS_CONTROL else 700


def create_token(devnet, name, **rules):
    status, token = devnet.call_member(0, "POST", "/v1/tokens", {"name": name, **rules})
    require_value(status == 201, f"creating the token {name}: {status} {token}")
    return token["token"]


def count_running_nodes(devnet):
    clients = [devnet.create_client(0, replica, 3) for replica in range(3)]
    return sum(client.send_request("GET", "/livez")[0] == 200 for client in clients)


def reproduce_bug():
    with start_devnet() as devnet, concurrent.futures.ThreadPoolExecutor(128) as executor:
        payer_token = create_token(devnet, "erp", permissions=["read", "pay"], approval_above_minor="10")
        hold, path = dict(build_payment(1, 500, hold=True), id="hold-1"), "/v1/payments/hold-1"
        status, payment = devnet.call_member(0, "POST", "/v1/payments", hold, token=payer_token)
        require_value(payment.get("waiting_on") == "approval", f"the hold: {status} {payment}")

        def is_waiting_on_approval():
            return devnet.call_member(0, "GET", path)[1].get("waiting_on") == "approval"

        for index in range(REPLACEMENT_COUNT):
            name = f"approver-{index}-".ljust(64, "x")
            token = create_token(devnet, name, permissions=["read", "approve"])
            status, answer = devnet.call_member(0, "POST", path + "/approve", token=token)
            if status != 200:
                print_log(f"approval {index} was refused: {status} {answer}")
                break
            executor.submit(devnet.call_member, 0, "DELETE", f"/v1/tokens/{name}")
            require_value(wait_until(is_waiting_on_approval, 20, 0.002), "the revocation suspends the payment")
        print_log("approval:", devnet.call_member(0, "POST", path + "/approve")[0])
        print_log("release:", devnet.call_member(0, "POST", path + "/release", timeout=3)[0])
        time.sleep(8)
        print_log(f"{count_running_nodes(devnet)} of 3 nodes run")
        has_crashed = count_running_nodes(devnet) < 3
        for _ in range(2 if has_crashed else 0):
            devnet.run_command("restart", "--node", "0")
            time.sleep(8)
            print_log(f"after a restart, {count_running_nodes(devnet)} of 3 nodes run")
        log_lines = devnet.read_log(0, 0).splitlines()
        print_log([line[:200] for line in log_lines if "panicked" in line or "callers bound" in line][:2])
        status, _ = devnet.call_member(0, "POST", "/v1/payments?wait=10s", build_payment(2), timeout=10)
        if has_crashed:
            return f"nodes of member-0 aborted; after two restarts a new payment gets the HTTP status {status}"
        require_value(status == 201, f"a later payment has the HTTP status {status}")
        return None


run_reproduction(reproduce_bug)
