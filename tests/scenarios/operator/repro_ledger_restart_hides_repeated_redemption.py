# open:
# open: --interrupted
"""Of overlapping `kupari ledger redeem` commands for one request, exactly one has `"is_repeat": false` (docs/ledger.md).

The first command has submitted the request when the ledger restarts and loses its queue. A second command executes it before
the first one's retry. With --control, the ledger does not restart.
With --interrupted, the ledger keeps running, and the first command is killed instead.
"""

from support.founded_network import *


def reproduce_bug():
    with Network(block_ms=8000, closing_window="600s") as network:
        firm, request_file, issuer_options = network[0], network.directory / "payout.json", network.list_issuer_options()
        firm.require_owner_command("redeem", "--amount", "4", "--id", "payout-7", "--output", request_file)
        sign_options = ["--genesis", network.genesis_file, "--owner-key", firm.key_file, "--yes"]
        network.require_command("member", "sign", request_file, *sign_options)
        # It returns at the start of a block interval.
        network.require_command("ledger", "credit", *issuer_options, "--member", "m0", "--amount", "10", "--id", "wire-1")
        arguments = ["ledger", "redeem", request_file, *issuer_options[:-1], "90s", "--yes", "--json"]
        process = subprocess.Popen([network.binary, *map(str, arguments)], stdout=subprocess.PIPE, text=True)
        try:
            time.sleep(3)
            if "--interrupted" in sys.argv:
                process.kill()
                require_value(not process.communicate()[0], "the first command has no result")
                is_repeat = json.loads(network.require_command(*arguments))["is_repeat"]
                return "the only command that succeeds reports is_repeat = true" if is_repeat else None
            if not IS_CONTROL:
                # The pause only decides which of the two commands reconnects first.
                process.send_signal(signal.SIGSTOP)
                network.ledger.kill()
                network.ledger.start()
            outputs = [network.require_command(*arguments)]
            process.send_signal(signal.SIGCONT)
            outputs.append(require_value(process.communicate()[0], "the first command succeeds"))
        finally:
            process.kill()
        require_value(network.get_account(firm)["wallet_minor"] == "600", "the wallet was debited once")
        if (payout_count := sum(not json.loads(output)["is_repeat"] for output in outputs)) != 1:
            return f"the wallet was debited once, but {payout_count} commands report is_repeat = false"


run_reproduction(reproduce_bug)
