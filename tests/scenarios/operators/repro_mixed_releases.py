# fixed:
# fixed: --old-ledger
"""Until format version 9 is active, this program writes and sends only what KUPARI_MAIN_BINARY decodes.

Leaders of each release have followers, peers and a ledger of the other, while clients use every feature that has records
or messages of its own. Then every process goes back to the released program.
"""

import json
import subprocess

from support.cluster import Server
from support.prelude import *

NEW_BINARY, OLD_BINARY = os.environ["KUPARI_BINARY"], os.environ["KUPARI_MAIN_BINARY"]
# By member, the program of its leader and that of its followers.
BINARIES = [(NEW_BINARY, OLD_BINARY), (NEW_BINARY, OLD_BINARY), (OLD_BINARY, NEW_BINARY), (NEW_BINARY, NEW_BINARY), (OLD_BINARY, OLD_BINARY)]
DECODER_ERRORS = ("malformed", "cannot decode", "cannot read snapshot", "ignoring a faulty member", "panicked")
# The released program reports an undecodable message of a peer only at this level.
os.environ["KUPARI_LOG"] = "info,kupari_node::runtime::driver=debug"


def call_api(node, method, path, body=None, statuses=(200, 201, 202, 204)):
    """Repeats the call until it has a final answer, and returns that."""
    responses = []

    def is_final():
        responses.append(node.call_api(method, path, body, timeout=15))
        return responses[-1].status not in (0, 503)

    assert wait_until(is_final, 60, 0.2) and responses[-1].status in statuses, (node.name, path, responses[-1].body)
    return responses[-1].body


def submit_payment(node, status, payment_id, payee, amount=1, **fields):
    body = {"id": payment_id, "payee": payee, "amount_minor": str(amount), **fields}
    call_api(node, "POST", "/v1/payments", body)
    return wait_for_status(node, payment_id, status)


def wait_for_status(node, payment_id, status):
    statuses = PAID_STATUSES if status == "saved" else [status]
    get_payment = lambda: call_api(node, "GET", f"/v1/payments/{payment_id}")
    assert wait_until(lambda: get_payment()["status"] in statuses, 60), (node.name, get_payment())
    return get_payment()


def wait_until_ready(cluster, nodes):
    assert cluster.wait_until_ready(nodes, 90), [(node.name, node.get_status().get("waiting_on")) for node in nodes]


def restart_server(server, binary):
    server.kill()
    server.binary = binary
    server.start()


def mix_releases(cluster, member):
    """Restarts the leader until it has the program of `BINARIES`, and gives the other nodes theirs."""
    (leader_binary, follower_binary), nodes = BINARIES[member], cluster.members[member]
    for _ in range(20):
        wait_until_ready(cluster, nodes)
        leader = cluster.find_leader(member)
        binaries = {node: leader_binary if node is leader else follower_binary for node in nodes}
        pending = [node for node in nodes if node.binary != binaries[node]]
        if not pending:
            return
        if leader and leader.binary != leader_binary:
            # One of its siblings takes over, so both need the leader's program first.
            sibling = next((node for node in nodes if node is not leader and node.binary != leader_binary), None)
            restart_server(sibling or leader, leader_binary if sibling else follower_binary)
        else:
            restart_server(pending[0], binaries[pending[0]])
    raise SetupError(f"member {member} has no leader with {leader_binary}")


def use_controls(cluster, member, payee):
    node, payee_name = cluster.members[member][1], f"member-{payee}"
    rules = {"permissions": ["read", "pay"], "max_daily_minor": "1000", "approval_above_minor": "50"}
    token = call_api(node, "POST", "/v1/tokens", {"name": "erp", **rules})["token"]
    entry = {"url": f"http://127.0.0.1:{node.port}", "config_file": "", "data_directory": "", "log_file": ""}
    submit_payment(Server(node.binary, entry, member, 1, token), "queued", "approved", payee_name, 60)
    call_api(node, "POST", "/v1/payments/approved/approve")
    original = wait_for_status(node, "approved", "saved")
    call_api(node, "DELETE", "/v1/tokens/erp")
    for action, status in [("release", "saved"), ("cancel", "cancelled")]:
        submit_payment(node, "queued", action, payee_name, 5, hold=True)
        call_api(node, "POST", f"/v1/payments/{action}/{action}")
        wait_for_status(node, action, status)
    submit_payment(node, "refused", "refused", payee_name, 10**15, on_insufficient_funds="refuse")
    submit_payment(node, "expired", "expired", payee_name, 10**15, expires_at=format_time(time.time() + 0.5))
    rows = [{"id": f"atomic-{index}", "payee": payee_name, "amount_minor": "1"} for index in range(3)]
    call_api(node, "POST", "/v1/payments/bulk?atomic=true", rows)
    call_api(node, "POST", "/v1/deposits", {"id": "deposit", "amount_minor": "1"}, range(200, 500))
    refund_of = {"payer": f"member-{member}", "sequence": original["sequence"]}
    refunder = cluster.members[payee][1]
    assert wait_until(lambda: "approved" in list_received_ids(refunder), 60)
    submit_payment(refunder, "saved", "refund", f"member-{member}", 20, refund_of=refund_of)


def pay_offline_payee(cluster, payee):
    """The payee misses more batches than an answer holds unpacked, and each payer's log gets a snapshot."""
    kill_member(cluster, payee)
    for member in (0, 2):
        for index in range(20):
            submit_payment(cluster.members[member][0], "saved", f"offline-{payee}-{index}", f"member-{payee}")
        row = {"payee": "member-1", "amount_minor": "1", "metadata": {"padding": "x" * 1000}}
        for index in range(4):
            rows = [{"id": f"filler-{payee}-{index}-{number}", **row} for number in range(400)]
            call_api(cluster.members[member][0], "POST", "/v1/payments/bulk?wait=10s", rows)
    for node in cluster.members[payee]:
        node.start()
    wait_until_ready(cluster, cluster.members[payee])
    count_received = lambda: sum(it.startswith("offline-") for it in list_received_ids(cluster.members[payee][0]))
    assert wait_until(lambda: count_received() == 40, 60, 0.2), count_received()


def lose_disks(cluster, member):
    for node in cluster.members[member]:
        node.replace_disk()
    for node in cluster.members[member]:
        node.start()
    wait_until_ready(cluster, cluster.members[member])
    wait_for_status(cluster.members[member][0], "release", "saved")
    submit_payment(cluster.members[member][0], "saved", "recovered", "member-0")


def run_old_program(*arguments):
    result = subprocess.run([OLD_BINARY, *arguments], capture_output=True, text=True, check=False)
    assert result.returncode == 0, (arguments, result.stderr)


def check_exported_files(cluster):
    node = cluster.find_leader(3)
    sequence = submit_payment(node, "saved", "exported", "member-0")["sequence"]
    assert wait_for_settlement([node], lambda: node.get_payment_status("exported") == "settled", 60)
    receipt_file, backup = (os.path.join(cluster.root_directory, name) for name in ("receipt.json", "backup"))
    pathlib.Path(receipt_file).write_text(json.dumps(call_api(node, "GET", f"/v1/receipts/member-3/{sequence}?settled=true")))
    run_old_program("receipt", "verify", receipt_file, "--genesis", os.path.join(cluster.root_directory, "net", "genesis.json"))
    subprocess.run([NEW_BINARY, "backup", "--config", node.config_file, "--output-directory", backup], check=True)
    run_old_program("verify", "--directory", backup)


def check_histories(cluster):
    for nodes in cluster.members:
        list_sizes = lambda nodes=nodes: {node.get_node_status().get("history_bytes") for node in nodes}
        assert wait_until(lambda: len(list_sizes()) == 1, 60, 0.2), (nodes[0].member, list_sizes())
        # A node buffers the end of its file.
        histories = [pathlib.Path(node.data_directory, "history").read_bytes() for node in nodes]
        assert all(max(histories, key=len).startswith(it) for it in histories), f"member {nodes[0].member} has several"


def list_decoder_errors(cluster):
    servers = [*cluster.nodes, cluster.ledger, cluster.ledger.mirror]
    lines = [(it.name, line) for it in servers for line in pathlib.Path(it.log_file).read_text().splitlines()]
    return [f"{name}: {line}" for name, line in lines if any(error in line for error in DECODER_ERRORS)]


def reproduce_bug():
    options = ["--replicas", "3", "--block-interval", "500ms", "--settlement-interval", "9999h"]
    with Cluster(OLD_BINARY, len(BINARIES), options, os.environ.get("KUPARI_LOG_DIRECTORY")) as cluster:
        try:
            restart_server(cluster.ledger.mirror if "--old-ledger" in sys.argv else cluster.ledger, NEW_BINARY)
            for member in range(len(BINARIES)):
                mix_releases(cluster, member)
            for member in range(4):
                use_controls(cluster, member, member + 1)
            submit_payment(cluster.members[0][1], "saved", "withdrawal", "ledger", 7)
            pay_offline_payee(cluster, 4)
            pay_offline_payee(cluster, 3)
            check_exported_files(cluster)
            for node in cluster.members[0] + cluster.members[2]:
                get_report = lambda node=node: cluster.run_command("verify", "--directory", node.data_directory, "--json")
                assert wait_until(lambda: '"history_bytes":0' not in get_report().stdout.replace(" ", ""), 30), "no snapshot"
            lose_disks(cluster, 3)
            check_histories(cluster)
            for server in [cluster.ledger.mirror, cluster.ledger, *cluster.nodes]:
                if server.binary == NEW_BINARY:
                    restart_server(server, OLD_BINARY)
                    wait_until_ready(cluster, [] if server.member is None else cluster.members[server.member])
            for member, nodes in enumerate(cluster.members):
                submit_payment(nodes[0], "saved", "last", f"member-{(member + 1) % len(BINARIES)}")
            check_histories(cluster)
        finally:
            errors = list_decoder_errors(cluster)
            print(*errors[:10], sep="\n")
        assert not any(server.unexpected_exit_codes for server in [*cluster.nodes, cluster.ledger])
        return errors[0] if errors else None


run_reproduction(reproduce_bug)
