# fixed:
# fixed: --honest-payments
"""No request of one member may stop the other members' nodes.

Dishonest member 3 of 4 pays each honest member one minor unit, and withholds the texts. It then replaces its node key with the
documented offline steps, but edits one field of the request before it signs: `signing_key` becomes 32 bytes that are no point
of the curve. Then it disconnects. Each honest process that exits is started again, as a supervisor would.
Format version 9 must refuse the request. `invalid_key_in_the_roster_aborts_nodes` covers a key that version 8 has accepted.

--honest-payments: member 3 pays nobody. Each honest member pays it one invoice instead.
--control: the request is not edited.
"""

import os
import resource
import sys

from support.ledger_transactions import LedgerConnection, MemberSigner
from support.seals import *

DISHONEST, OBSERVATION_SECONDS = 3, 75
HAS_HONEST_PAYMENTS = "--honest-payments" in sys.argv
# No point of the Ed25519 curve has y = 2.
INVALID_KEY = "02" + "00" * 31


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    require_value(result.returncode == 0, f"kupari {arguments[0]} {arguments[1]}: {result.stderr}")
    return result.stdout


def replace_node_key(cluster):
    """Submits the request, which the ledger must refuse unless it is unedited."""
    node_key_file, owner_key_file, request_file = (
        os.path.join(cluster.root_directory, name) for name in ("node.key", "owner.key", "request.json")
    )
    node_key, owner_key = (
        json.loads(run_checked_command(cluster, "keys", "generate", "--key-file", path, "--json"))["public_key"]
        for path in (node_key_file, owner_key_file)
    )
    # The key's own signature follows its 64 digits.
    node_key = node_key[:64]
    options = ["--config", cluster.members[DISHONEST][0].config_file, "--output", request_file]
    options += ["--new-key-file", node_key_file, "--new-owner-key", owner_key]
    run_checked_command(cluster, "member", "rotate-keys", *options)
    with open(request_file, "r+") as request:
        text = request.read()
        require_value(node_key in text, "the request names the new key")
        request.seek(0)
        request.write(text if IS_CONTROL else text.replace(node_key, INVALID_KEY))
    genesis_options = ["--genesis", os.path.join(cluster.root_directory, "net", "genesis.json"), request_file]
    old_key_file = os.path.join(cluster.root_directory, "net", f"member-{DISHONEST}", "member.key")
    cluster.run_command("member", "sign", *genesis_options, "--owner-key", old_key_file, "--yes")
    ledger_url = f"http://127.0.0.1:{cluster.ledger.port}"
    result = cluster.run_command("member", "submit", *genesis_options, "--ledger-url", ledger_url, "--timeout", "20s")
    print_log("kupari member submit:", result.returncode, result.stdout.strip(), result.stderr.strip())
    require_value(result.returncode == 0 or not IS_CONTROL, "the ledger executes the valid request")
    assert result.returncode != 0 or IS_CONTROL, "member submit accepts a signing_key that is no curve point"
    if result.returncode != 0:
        # A check in the commands alone does not stop a dishonest member.
        with open(request_file) as request:
            unsigned_request = json.load(request)["request"]
        ledger, signer = LedgerConnection(cluster), MemberSigner(cluster, DISHONEST)
        _, transaction = signer.sign_key_replacement(cluster.get_height(), unsigned_request)
        ledger.require_wrong_form(transaction)


def restart_exited_nodes(nodes, seconds):
    """Returns the names of the `nodes` that exit by themselves within `seconds`, once per exit."""
    names, deadline = [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        for node in nodes:
            if node.process.poll() is not None:
                names.append(node.name)
                node.kill()
                node.start()
        time.sleep(0.2)
    return names


def reproduce_fault():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with ByzantineCluster(4, 1, ["--block-interval", "1s"]) as cluster:
        payer = cluster.members[0][0]
        submit_saved_payment(payer, "before", "member-1", 1)
        if not HAS_HONEST_PAYMENTS:
            rows = [[member, 1] for member in cluster.honest_members]
            payment = cluster.certify_batch(DISHONEST, cluster.open_chain(DISHONEST), rows, cluster.honest_members)
            cluster.send_command("send_certificate", batch=payment, recipients=cluster.honest_members)
        replace_node_key(cluster)
        cluster.coalition.kill()
        exits = restart_exited_nodes(cluster.nodes, 5)
        for member in cluster.honest_members if HAS_HONEST_PAYMENTS else []:
            cluster.members[member][0].submit_payment("invoice-1", f"member-{DISHONEST}", 100)
        exits += restart_exited_nodes(cluster.nodes, OBSERVATION_SECONDS)
        print_log("exits by node:", {name: exits.count(name) for name in sorted(set(exits))})
        late_exits, statuses = [], []
        while len(statuses) < 10 and not set(statuses) & set(PAID_STATUSES):
            statuses.append(payer.submit_payment("after", "member-1", 1, wait=1).body.get("status"))
            late_exits += restart_exited_nodes(cluster.nodes, 1)
        print_log(f"{len(late_exits)} further exits. The statuses of a payment from member 0 to member 1:", statuses)
        if not exits:
            require_value(statuses[-1] in PAID_STATUSES, "the honest members can pay each other")
            return None
        with open(next(node for node in cluster.nodes if node.name == exits[0]).log_file) as log:
            print_log(next((line.strip()[:160] for line in log if "panicked" in line), "no panic is logged"))
        return f"one request of member {DISHONEST} made {len(set(exits))} honest nodes abort, {len(exits + late_exits)} times in all"


run_reproduction(reproduce_fault)
