"""A damaged settlement hides no other, and copied statements need no ledger.

Reads of the ledger's `2.settlement` fail with EIO (injected by strace), as on a bad sector. Member 1 was down during
settlements 2 and 3. With --control, the file has a wrong checksum instead.
"""

from support.ledger_network import *


def reproduce_fault():
    with Network() as network:
        payer, payee = network.members[0][0], network.members[1][0]

        def settle_payment(number):
            submit_saved_payment(payer, f"payment-{number}", 1, 100)
            payer.call_api("POST", "/v1/settlements")
            require_value(
                wait_until(lambda: len(list_statements(payer) or []) == number, 20), f"statement {number} appears"
            )

        settle_payment(1)
        require_value(wait_until(lambda: list_statements(payee), 10), "member 1 has statement 1")
        for node in network.members[1]:
            node.kill()
        settle_payment(2)
        settle_payment(3)
        path, tracer = os.path.join(network.ledger.data_directory, "settlements", "2.settlement"), None
        if IS_CONTROL:
            with open(path, "r+b") as file:
                file.write(b"damaged")
        else:
            tracer = subprocess.Popen(
                [
                    "strace",
                    "-f",
                    "-qq",
                    "-o",
                    os.devnull,
                    "-p",
                    str(network.ledger.process.pid),
                    "-P",
                    path,
                    "-e",
                    "trace=read",
                    "-e",
                    "inject=read:error=EIO",
                ]
            )
        try:
            time.sleep(2)
            require_value(not tracer or tracer.poll() is None, "strace attaches to the ledger")
            for node in network.members[1]:
                node.start()
            require_value(network.wait_until_ready(network.members[1], 30), "member 1 is ready")
            has_statement = wait_until(
                lambda: payee.call_api("GET", "/v1/statements/3", timeout=10).status == 200, 30, 1
            )
            statuses = {
                path: payee.call_api("GET", path, timeout=10).status
                for path in ["/v1/statements", "/v1/statements/3", "/v1/daily-statements"]
            }
            status = payee.get_status()
            print(
                statuses,
                "settled_minor:",
                payee.call_api("GET", "/v1/balance").body.get("settled_minor"),
                "ledger:",
                network.get_account(1)["settled_minor"],
                "settlement_stall:",
                status.get("settlement_stall"),
                "warnings:",
                status.get("warnings"),
            )
        finally:
            if tracer:
                tracer.terminate()
                tracer.wait()
        if not has_statement:
            return "the unreadable settlement 2 hides settlement 3 and the list of statements"


run_reproduction(reproduce_fault)
