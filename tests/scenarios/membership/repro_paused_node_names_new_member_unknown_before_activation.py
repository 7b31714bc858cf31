"""A client that follows the checklist books each amount once, and all nodes give the same answers.

The nodes run this release, but format version 9 is not active yet. A follower is paused while a firm joins and pays its member,
and the ledger is stopped when it resumes. With --control, version 9 is active.
"""

import threading

from support.cluster import stop_process
from support.upgrade_network import *


def reproduce_bug():
    with UpgradeNetwork((3, 1, 1, 1)) as network:
        firm = network[0]
        if IS_CONTROL:
            network.activate_version_9()
        else:
            network.install_binary(firm.nodes, NEW_BINARY)
        time.sleep(2)
        follower = next(it for it in firm.nodes if not it.get_status()["node"]["leading"])
        leader = next(it for it in firm.nodes if it.get_status()["node"]["leading"])
        stop_process(follower.process)
        for index in range(12):
            rows = [
                {"id": f"leg-{index}-{row}", "payee": "m1", "amount_minor": "1", "memo": "m" * 140}
                for row in range(10000)
            ]
            leader.call_api("POST", "/v1/payments/bulk?wait=30s", {"payments": rows}, 60)
        time.sleep(10)
        cursor = require_value(leader.read_feed(), "the feed")[-1]["cursor"]
        joiner = network.admit_firm("joiner", [network[1], network[2], network[3]])
        joiner.start()
        joiner.require_payment("first", "m0", 70000)
        require_value(
            wait_until(lambda: leader.submit_payment("outgoing", "joiner", 5)[0] == 201, 20), "m0 pays the joiner"
        )
        network.ledger.kill()
        threading.Timer(0.3, follower.process.send_signal, [signal.SIGCONT]).start()

        def collect_names(path):
            names, deadline = set(), time.monotonic() + 6
            while time.monotonic() < deadline:
                status, body = follower.call_api("GET", path)
                if status == 200:
                    payments = (
                        [it["data"] for it in body["data"] if "payment." in it["type"]] if "events" in path else [body]
                    )
                    names |= {(it["payer"], it.get("payee", "m0")) for it in payments}
                time.sleep(0.002)
            return names

        with ThreadPoolExecutor(8) as executor:
            names = set().union(
                *executor.map(collect_names, ["/v1/payments/outgoing", f"/v1/events?after={cursor}"] * 4)
            )
        print_log("payers and payees:", names)
        require_value(names, "the follower answers")
        if names - {("m0", "joiner"), ("joiner", "m0")}:
            return f"the follower answered 200 with the payers and payees {names}"


run_reproduction(reproduce_bug)
