"""`kupari settle --config` must not report "the ledger has every saved payment" after reading only a part of the log.

One byte in the middle of a stopped node's log is changed. With --control, the log is intact.
"""

from support.ledger_network import *


def reproduce_fault():
    with Network() as network:
        for index in range(40):
            submit_saved_payment(network.members[0][0], f"payment-{index}", 1, 100)
        node, expected_balance = network.members[1][0], str(OPENING_DEPOSIT + 4_000)
        require_value(
            wait_until(lambda: node.call_api("GET", "/v1/balance").body.get("saved_minor") == expected_balance, 10),
            "the payee has 40 payments",
        )
        time.sleep(1)
        for stopped_node in network.nodes:
            stopped_node.kill()
        log_files = [
            os.path.join(node.data_directory, name)
            for name in os.listdir(node.data_directory)
            if name.startswith("log")
        ]
        used_length, log_file = max((len(open(path, "rb").read().rstrip(b"\0")), path) for path in log_files)
        with open(log_file, "r+b") as file:
            contents = file.read()
            offset = next(offset for offset in range(used_length // 2, used_length) if contents[offset])
            file.seek(offset)
            file.write(bytes([contents[offset] ^ (not IS_CONTROL)]))
        result = network.run_member_command(node, "settle")
        print(f"exit code {result.returncode}\nstdout: {result.stdout.strip()}\nstderr: {result.stderr.strip()}")
        network.wait_for_blocks(6)
        settled_balance = network.get_account(1)["settled_minor"]
        if result.returncode == 0 and settled_balance != expected_balance:
            return f"the command succeeded, but settled_minor is {settled_balance} instead of {expected_balance}"


run_reproduction(reproduce_fault)
