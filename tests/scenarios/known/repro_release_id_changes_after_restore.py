"""A single release that no restore has reverted keeps its event id after a rollback of its member.

Member 0 closes. The ledger is restored from an earlier backup, which discards no block, and settles again. Member 0 is then
restored. With `--discard`, the other members stop between the release and its settlement, so that the restore discards only the
settlement's block. With `--control`, the ledger is only restarted.
"""

from support.operator_commands import *

IS_DISCARD = "--discard" in sys.argv
SIGNS = {"account.released": 1, "account.release_reverted": -1}


def read_releases(node):
    events = [event for event in node.read_feed() or [] if event["type"] in SIGNS]
    return {event["id"]: SIGNS[event["type"]] * int(event["data"]["amount_minor"]) for event in events}


def restore_ledger(cluster):
    cluster.ledger.kill()
    result = cluster.run_command("ledger", "restore", "--config", cluster.ledger.config_file)
    require_value(result.returncode == 0, f"ledger restore: {result.stderr}")
    cluster.ledger.start()


def reproduce_bug():
    with create_cluster("--challenge-window", "5s") as cluster:
        (node, *others), ledger = cluster.nodes, cluster.ledger
        member_backup = create_backup(cluster, node)
        stop_server(ledger)
        ledger_backup = shutil.copytree(ledger.data_directory, os.path.join(cluster.root_directory, "ledger-backup"))
        ledger.start()
        close_account(cluster, 0)
        require_value(wait_until(lambda: int(cluster.get_account(0)["withdrawn_minor"]), 30), "the funds are released")
        if IS_DISCARD:
            time.sleep(1)
            for other in others:
                stop_server(other)
        known_amounts = require_value(wait_until(lambda: read_releases(node), 30), "the feed has the release")
        require_value(wait_until(lambda: list_events(node, "statement.created"), 30), "the feed has a statement")
        ledger.kill()
        if IS_DISCARD:
            stop_server(node)
            for other in others:
                other.start()
        if not IS_CONTROL:
            ledger.replace_disk(ledger_backup)
            restore_ledger(cluster)
        ledger.start()
        time.sleep(10 * IS_DISCARD)
        node.start()
        if IS_DISCARD and wait_until(lambda: ledger.process.poll() is not None, 8):
            restore_ledger(cluster)
        require_value(cluster.wait_until_ready(others, 30), "the other members are ready")
        submit_saved_payment(others[0], "later", "member-2", 5)
        number = wait_for_settlement(others[:1], lambda: get_payment(others[0], "later").get("statement"))
        require_value(number, "the ledger settles again")
        known_amounts |= read_releases(node)

        restore_node(cluster, node, member_backup)
        node.start()
        amounts = known_amounts | require_value(wait_until(lambda: read_releases(node), 30), "the release returns")
        if sum(amounts.values()) != DEPOSIT:
            return f"a client that skips known event ids debits {sum(amounts.values())}, expected {DEPOSIT}: {amounts}"


run_reproduction(reproduce_bug)
