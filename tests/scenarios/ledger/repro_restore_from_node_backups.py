"""A network that is recovered from its backups must settle again.

The ledger's backup is a few blocks older than the members' `kupari backup`s, and nothing happens after those. Every
process gets an empty disk and its backup. With --control, the nodes are restored from plain copies of their directories.
"""

from support.ledger_network import *


def reproduce_fault():
    with Network() as network:
        submit_saved_payment(network.members[0][0], "payment-1", 1, 100)
        ledger_backup = network.back_up_ledger()
        require_value(network.credit_wallet(0, 70_000, "credit-1").returncode == 0, "the credit succeeds")
        require_value(network.deposit_funds(0, 70_000, "deposit-1").returncode == 0, "the deposit succeeds")
        submit_saved_payment(network.members[0][0], "payment-2", 1, OPENING_DEPOSIT + 50_000)
        network.wait_for_blocks(10)
        network.ledger.replace_both_copies(ledger_backup)
        time.sleep(2)
        backups = [os.path.join(network.root_directory, f"backup-{member}") for member in range(4)]
        for member, backup in enumerate(backups):
            network.require_command(
                "backup", "--config", network.find_leader(member).config_file, "--output-directory", backup
            )
        for node in network.nodes:
            node.pause()
        for node in network.nodes:
            node.kill()
            if IS_CONTROL:
                node.replace_disk(shutil.copytree(node.data_directory, node.data_directory + "-copy"))
            else:
                node.replace_disk()
                network.require_command(
                    "restore", "--config", node.config_file, "--backup-directory", backups[node.member]
                )
        for server in network.nodes + [network.ledger]:
            server.start()

        failures = []
        if not wait_until(lambda: has_exited(network.ledger), 15):
            print("stall:", network.members[0][0].get_status().get("settlement_stall"))
            failures.append(
                f"the old ledger keeps running, with deposited_minor {network.get_account(0)['deposited_minor']} instead of {OPENING_DEPOSIT + 70_000}"
            )
        network.ledger.replace_both_copies(ledger_backup)
        for options in [], ["--members", "1"]:
            result = network.restore_ledger(*options, timeout=25)
            print(
                "ledger restore",
                *options,
                "->",
                result.stdout.strip() + result.stderr[-200:] * bool(result.returncode)
                if result
                else "no result after 25 s",
            )
            if result and result.returncode == 0:
                break
        else:
            failures.append("kupari ledger restore does not end, also with --members 1")
        network.ledger.start()
        network.wait_for_blocks(6)
        network.members[2][0].call_api("POST", "/v1/settlements")
        if not wait_until(
            lambda: int(network.get_account(1)["settled_minor"]) == 2 * OPENING_DEPOSIT + 50_100, 20, 0.5
        ):
            print("settle --config:", network.run_member_command(network.members[1][0], "settle").stderr.strip())
            failures.append("saved payments do not settle")
        return "; ".join(failures)


run_reproduction(reproduce_fault)
