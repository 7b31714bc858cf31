"""A double spender must lose its bond once an honest member submits the proof.

Dishonest member 3 of 4 pays its whole deposit to each side of a partition. It then replaces its node key. While the ledger
commits the block with that request, it submits a fraud proof against itself, signed with the old key. It finds that moment
through the API alone: its quota of account transactions is free again as soon as the block's transactions are selected.
The partition heals, and the honest members submit the real proof.

--control: the same, without the member's own proof.
"""

import os

from support.ledger_transactions import LedgerConnection, MemberSigner, encode_deposit, encode_double_spend_proof
from support.seals import *

CHEATER, DEPOSIT, ACCOUNT_QUOTA, MAX_ATTEMPT_COUNT, TIMEOUT_SECONDS = 3, 100_000, 8, 5, 50


def generate_key(cluster, name):
    """Returns the path and the public key of a new key file."""
    path = os.path.join(cluster.root_directory, name)
    result = cluster.run_command("keys", "generate", "--key-file", path, "--json")
    require_value(result.returncode == 0, f"keys generate: {result.stderr}")
    return path, json.loads(result.stdout)["public_key"]


def replace_key_with_own_proof(cluster):
    """Replaces the cheater's node key. Returns whether the ledger admitted its own proof during that block."""
    (node_key_file, _), (_, owner_key) = generate_key(cluster, "node.key"), generate_key(cluster, "owner.key")
    signer, ledger = MemberSigner(cluster, CHEATER), LedgerConnection(cluster)
    own_proof = encode_double_spend_proof(signer.sign_empty_header(1_000), signer.sign_empty_header(1_000))
    cluster.wait_for_next_block()
    height = cluster.get_height()
    options = ["--config", cluster.members[CHEATER][0].config_file, "--timeout", "30s"]
    options += ["--new-key-file", node_key_file, "--new-owner-key", owner_key]
    with subprocess.Popen(
        [cluster.binary, "member", "rotate-keys", *options], stdout=subprocess.PIPE, text=True
    ) as rotation:
        proof_id, signed_proof = signer.sign_transaction(height, own_proof)
        # The ledger rejects a deposit of 0, so these have no effect.
        *deposits, probe = [signer.sign_transaction(height, encode_deposit(0))[1] for _ in range(ACCOUNT_QUOTA + 1)]
        require_value(all(ledger.post_transaction(it)[0] == 200 for it in deposits), "the ledger queues 8 deposits")
        deadline = time.monotonic() + 10
        while ledger.post_transaction(probe)[0] == 429:
            require_value(time.monotonic() < deadline, "the next block starts within 10 s")
        is_admitted = not IS_CONTROL and ledger.post_transaction(signed_proof)[0] == 200
        output = rotation.communicate()[0]
    require_value(rotation.returncode == 0, "kupari member rotate-keys succeeds")
    is_admitted = is_admitted and f"block {height + 1}:" in output
    if is_admitted:
        print_log("the outcome of the cheater's own proof:", ledger.wait_for_outcome(proof_id))
    return is_admitted


def run_attempt():
    """Returns whether the attempt counts, and a description if the cheater keeps its bond."""
    options = ["--block-interval", "2s", "--deposit", str(DEPOSIT), "--settlement-interval", "10s", "--replicas", "1"]
    with ByzantineCluster(4, 1, options) as cluster:
        head = cluster.open_chain(CHEATER)
        cluster.send_command("set_endorsing", value=False)
        cluster.partition_members([0], [1, 2])
        time.sleep(1)
        cluster.certify_batch(CHEATER, head, [[0, DEPOSIT]], [0])
        payment = cluster.certify_batch(CHEATER, head, [[1, DEPOSIT]], [1, 2])
        cluster.send_command("send_certificate", batch=payment, recipients=[1, 2])
        # Without a checkpoint, member 0 cannot see the conflict before the key is replaced.
        if not replace_key_with_own_proof(cluster) and not IS_CONTROL:
            print_log("the proof did not arrive during the block of the replacement")
            return False, None
        cluster.partition_members()

        def is_slashed():
            return cluster.get_account(CHEATER)["status"] == "slashed"

        if wait_until(is_slashed, TIMEOUT_SECONDS, 0.5):
            return True, None
        witness = cluster.members[0][0]
        print_log("the warnings of member 0:", witness.get_status().get("warnings"))
        evidence_file = os.path.join(cluster.root_directory, "evidence.json")
        export = cluster.run_command("challenge", "--config", witness.config_file, "--export", evidence_file)
        print_log("kupari challenge --export:", export.returncode, export.stdout.strip(), export.stderr.strip())
        outsider_options = ["--genesis", os.path.join(cluster.root_directory, "net", "genesis.json")]
        outsider_options += ["--evidence", evidence_file, "--ledger-url", f"http://127.0.0.1:{cluster.ledger.port}"]
        for name, options in [("--config", ["--config", witness.config_file]), ("--evidence", outsider_options)]:
            result = cluster.run_command("challenge", *options, "--timeout", "10s")
            print_log(f"kupari challenge {name}:", result.returncode, result.stdout.strip(), result.stderr.strip())
        if wait_until(is_slashed, 5, 0.5):
            return True, None
        account = cluster.get_account(CHEATER)
        return (
            True,
            f"the double spender is {account['status']} with its bond of {account['bond_minor']}, despite every challenge",
        )


def reproduce_fault():
    for _ in range(MAX_ATTEMPT_COUNT):
        is_valid, description = run_attempt()
        if is_valid:
            return description
    require_value(False, f"the ledger admits the cheater's proof in one of {MAX_ATTEMPT_COUNT} attempts")


run_reproduction(reproduce_fault)
