"""A firm whose application a quorum has approved must get its account.

The issuer confirms an application. Dishonest member 3 of 4 then replaces its node key, and edits the request so that it names the
applicant's public endorsement key and proof of possession, which every member can read. The three honest members approve the application.
Format version 9 must refuse that request for its form. The contract's rule tests cover the comparison of keys in version 8.

--control: the request is not edited.
"""

import os

from support.ledger_transactions import LedgerConnection, MemberSigner
from support.operations import allocate_address
from support.seals import *

DISHONEST, APPLICANT = 3, "acme"


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    require_value(result.returncode == 0, f"kupari {arguments[0]} {arguments[1]}: {result.stderr}")
    return result.stdout.strip()


def generate_key(cluster, name):
    """Returns the path and the public key of a new key file."""
    path = os.path.join(cluster.root_directory, name)
    return path, json.loads(run_checked_command(cluster, "keys", "generate", "--key-file", path, "--json"))[
        "public_key"
    ]


def confirm_application(cluster):
    """Returns the applicant's member record, once the issuer has confirmed it."""
    directory, path = (
        os.path.join(cluster.root_directory, "net"),
        os.path.join(cluster.root_directory, "application.json"),
    )
    genesis_options = ["--genesis", os.path.join(directory, "genesis.json")]
    terms = [
        "--member",
        APPLICANT,
        "--key-file",
        generate_key(cluster, "applicant.key")[0],
        "--address",
        allocate_address(),
    ]
    terms += ["--deposit", "100000000", "--bond", "100000000", "--output", path]
    run_checked_command(cluster, "member", "apply", *genesis_options, *terms)
    issuer_options = ["--key-file", os.path.join(directory, "ledger", "ledger.key"), "--yes"]
    issuer_options += ["--ledger-url", f"http://127.0.0.1:{cluster.ledger.port}"]
    run_checked_command(cluster, "member", "confirm", path, *genesis_options, *issuer_options)
    with open(path) as application_file:
        return find_member_record(json.load(application_file))


def find_member_record(value):
    """Returns the first object within the JSON `value` that has an `endorsement_key`, or None."""
    if not isinstance(value, dict):
        return None
    return value if "endorsement_key" in value else next(filter(None, map(find_member_record, value.values())), None)


def replace_node_key(cluster, applicant):
    """Submits the dishonest member's request, which has no signature of the new endorsement key."""
    path = os.path.join(cluster.root_directory, "request.json")
    options = ["--config", cluster.members[DISHONEST][0].config_file, "--output", path]
    options += [
        "--new-key-file",
        generate_key(cluster, "node.key")[0],
        "--new-owner-key",
        generate_key(cluster, "owner.key")[1],
    ]
    run_checked_command(cluster, "member", "rotate-keys", *options)
    with open(path) as request_file:
        request = json.load(request_file)["request"]
    if not IS_CONTROL:
        find_member_record(request).update(
            {name: applicant[name] for name in ("endorsement_key", "proof_of_possession")}
        )
    ledger, signer = LedgerConnection(cluster), MemberSigner(cluster, DISHONEST)
    _, transaction = signer.sign_key_replacement(cluster.get_height(), request)
    ledger.require_wrong_form(transaction)


def reproduce_fault():
    with ByzantineCluster(4, 1, ["--block-interval", "1s", "--replicas", "1"]) as cluster:
        replace_node_key(cluster, confirm_application(cluster))
        for node in cluster.nodes:
            print_log(run_checked_command(cluster, "member", "approve", APPLICANT, "--config", node.config_file))
        wait_for_blocks(cluster, 3)
        if APPLICANT in [account["name"] for account in cluster.ledger.call_api("GET", "/v1/accounts").body["data"]]:
            return None
        print_log(run_checked_command(cluster, "member", "status", "--config", cluster.nodes[0].config_file))
        return "every honest member has approved the confirmed application, but the firm has no account"


run_reproduction(reproduce_fault)
