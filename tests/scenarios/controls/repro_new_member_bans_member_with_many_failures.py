# fixed:
"""A firm that joins bans an honest member whose log of failed ids is full, and that member's cancellations then fail.

The log's capacity depends on the number of accounts, and falls with each admission from 32 to 256 accounts.
Only five members run. The other accounts belong to admitted firms that never start a node.
With --control, one firm fewer is admitted, so the last admission leaves the capacity at 32,768.
"""

import socket

from access_steps import *
from admission_steps import Admissions, expire_payments
from support.prelude import IS_CONTROL, create_cluster, run_reproduction

# The founders, the ledger's payee and these firms make 32 accounts.
IDLE_FIRM_COUNT = 26 if IS_CONTROL else 27
FAILURE_COUNT = 33_000


def is_in_committee(node, name):
    members = node.call_api("GET", "/v1/members").body.get("data", [])
    return any(member["name"] == name and member["in_committee"] for member in members)


def reproduce_bug():
    with create_cluster() as cluster, socket.create_server(("127.0.0.1", 0)) as unused_listener:
        node, admissions = cluster.members[0][0], Admissions(cluster)
        idle_address = f"127.0.0.1:{unused_listener.getsockname()[1]}"
        admissions.admit_firms([f"idle-{index}" for index in range(IDLE_FIRM_COUNT)], idle_address)
        expire_payments(node, "expired", FAILURE_COUNT)
        new_node = admissions.start_firm("newcomer")
        require_value(wait_until(lambda: is_in_committee(node, "newcomer"), 60, 0.5), "the firm enters the committee")
        require_value(cluster.wait_until_ready(cluster.nodes, 30), "every node is ready")
        print("first cancellation:", send_request(node, node.token, "POST", "/v1/payments/unused-1/cancel").status)
        time.sleep(30)

        # Four of the five members still run, which is a quorum.
        cluster.members[3][0].kill()
        payment = build_payment("payment", "member-1", 1)
        other_node = cluster.members[2][0]
        other_payment = call_api(other_node, other_node.token, "POST", "/v1/payments?wait=15s", payment)
        own_payment = call_api(node, node.token, "POST", "/v1/payments?wait=15s", payment)
        cancellation = call_api(node, node.token, "POST", "/v1/payments/unused-2/cancel", retry_timeout=20)
        print("payment of member-2:", other_payment.body.get("status"))
        print("payment of member-0:", own_payment.body.get("status"))
        print("cancellation of member-0:", cancellation)
        bans = [line for line in open(new_node.log_file) if "ignoring a faulty member" in line]
        print(*bans, sep="", end="")
        symptoms = ["the new member bans it"] * bool(bans)
        symptoms += ["its payment is not saved"] * (own_payment.status != 201)
        symptoms += [f"its cancellation gets {cancellation.status}"] * (cancellation.status != 404)
        if symptoms:
            return f"member-0 is honest and a quorum runs, but {', '.join(symptoms)}"


run_reproduction(reproduce_bug)
