"""After a ledger restore that discards a settlement, the member that copied it must keep serving reads.

Only member 0 reaches the ledger during its last blocks, which settle a deposit. The ledger then loses both copies while
member 0 is down. The operator follows docs/ledger-restore.md, and member 0 repeats its deposit.
With --control, all members reach the ledger until the end, so no block is discarded.
"""

from support.ledger_network import *


def find_inconsistency(node, statements, peer_statements):
    """Compares the `statements` of `node` with another member's, with their exports and with the feed."""
    for statement, peer_statement in zip(statements, peer_statements):
        if statement["block_digest"] != peer_statement["block_digest"]:
            return f"member 0 lists {statement}, but member 1 lists {peer_statement}"
        if node.call_api("GET", f"/v1/statements/{statement['number']}", timeout=10).status != 200:
            return f"statement {statement['number']} cannot be exported"
    events, feed_statements = node.read_feed(), []
    if len({event["id"] for event in events}) != len(events):
        return f"event ids repeat: {[event['id'] for event in events]}"
    for event in events:
        if event["type"] == "statement.created":
            feed_statements.append(event["data"])
        elif event["type"] == "statement.discarded":
            feed_statements = [data for data in feed_statements if data["number"] < event["data"]["first_number"]]
    if feed_statements[: len(statements)] != statements:
        return f"the feed has the statements {feed_statements}, but the list has {statements}"
    return None


def reproduce_fault():
    with Network() as network:
        nodes = network.members[0]
        require_value(network.credit_wallet(0, 70_000, "credit-1").returncode == 0, "the credit succeeds")
        submit_saved_payment(nodes[0], "payment-1", 1, 100)
        backup_directory = network.back_up_ledger()
        network.wait_for_blocks(6)
        if not IS_CONTROL:
            network.set_ledger_link([1, 2, 3], False)
        require_value(network.deposit_funds(0, 70_000, "deposit-1").returncode == 0, "the deposit succeeds")
        require_value(wait_until(lambda: list_statements(nodes[0]), 20), "member 0 has statement 1")
        network.ledger.replace_both_copies(backup_directory)
        for node in nodes:
            node.kill()
        network.set_ledger_link([1, 2, 3], True)
        network.require_restore()
        network.ledger.start()
        network.wait_for_blocks(12)
        for node in nodes:
            node.start()
        submit_saved_payment(network.members[1][0], "payment-2", 2, 100)
        network.members[1][0].call_api("POST", "/v1/settlements")
        require_value(
            wait_until(lambda: int(network.get_account(2)["settled_minor"]) == OPENING_DEPOSIT + 100, 20),
            "payment-2 settles",
        )
        require_value(network.deposit_funds(0, 70_000, "deposit-1").returncode == 0, "the repeated deposit succeeds")
        require_value(network.wait_until_ready(network.nodes, 40), "every node is ready after the restore")
        network.wait_for_blocks(8)

        failures = []
        for path in "/v1/events?limit=1000", "/v1/statements":
            for node in nodes:
                status = node.call_api("GET", path, timeout=10).status
                time.sleep(1.5)
                print(f"GET {path} on node {node.name}: HTTP {status}, exit code {node.process.poll()}")
                if has_exited(node):
                    failures.append(f"{node.name} on {path}")
                    node.kill()
                    node.start()
                    network.wait_until_ready(nodes, 20)
        for line in find_log_lines(nodes[0], "panicked", 1)[:1]:
            print(line)
        if failures:
            return f"{len(failures)} of 6 reads made a node of member 0 exit, also after its restart"
        statements = list_statements(nodes[0])
        if not statements or statements[-1]["closing_minor"] != network.get_account(0)["settled_minor"]:
            return f"the statements of member 0 do not close at the ledger's balance: {statements}"
        return find_inconsistency(nodes[0], statements, list_statements(network.members[1][0]))


run_reproduction(reproduce_fault)
