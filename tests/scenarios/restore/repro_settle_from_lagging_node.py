# fixed:
# fixed: --challenge
# fixed: --empty
"""`kupari settle --config` does not report "the ledger has every saved payment" for a running node that is out of sync.

A follower of the payee is cut off from its siblings while the payee receives 20 payments. `kupari backup` refuses that node.
--empty restarts it with an empty directory, as in a rebuild. --challenge runs `kupari challenge`. With --control, it stays connected.
"""

from support.restore import *


def reproduce_bug():
    with Network() as network:
        leader, node = network.find_leader(0), select_standby_nodes(network)[0]
        submit_saved_payment(network.members[2][0], "earlier", 3, 100)
        require_value(
            wait_for_settlement(
                [leader], lambda: list_account_values(network, "settled_minor")[3] > OPENING_DEPOSIT, 20
            ),
            "an earlier payment settles",
        )
        network.wait_for_blocks(8)
        if not IS_CONTROL:
            network.block_links({(node, peer) for peer in network.members[0] if peer is not node})
        for index in range(20):
            submit_saved_payment(network.members[1][0], f"payment-{index}", 0, 100)
        expected = OPENING_DEPOSIT + 2_000
        require_value(wait_until(lambda: get_saved_balance(leader) == expected, 10), "the payee has 20 payments")
        if "--empty" in sys.argv:
            node.replace_disk()
            node.start()
        time.sleep(4)
        backup = network.run_command(
            "backup", "--config", node.config_file, "--output-directory", os.path.join(network.root_directory, "backup")
        )
        print(
            f"/readyz: {node.call_api('GET', '/readyz').status}; backup: exit code {backup.returncode} {backup.stderr.strip()[-200:]}"
        )
        result = network.run_member_command(node, "challenge" if "--challenge" in sys.argv else "settle")
        print(f"exit code {result.returncode}\nstdout: {result.stdout.strip()}\nstderr: {result.stderr.strip()}")
        network.wait_for_blocks(30)
        settled = list_account_values(network, "settled_minor")[0]
        if (
            result.returncode == 0
            and "every saved payment" in result.stdout
            and not result.stderr.strip()
            and settled != expected
        ):
            return f"the command succeeded without a warning, but settled_minor is {settled} instead of {expected} after 30 blocks"


run_reproduction(reproduce_bug)
