"""An owner's request "expires after one closing window" (docs/membership.md, "The owner key").

The online machine, against which the offline owner key protects, writes a request to leave with a later `expiry_height`.
The owner signs what `kupari member sign` prints. The request is submitted three closing windows later.
With --control, the file is unchanged.
"""

from support.founded_network import *


def reproduce_bug():
    with Network(closing_window="3s") as network:
        firm, request_file, expiry_height = network[3], network.directory / "request.json", 2**60
        firm.separate_owner_key()
        require_value(
            firm.run_command("member", "leave", "--yes", "--output", request_file).returncode == 0,
            "the request is written",
        )
        if not IS_CONTROL:
            request = json.loads(request_file.read_text())
            request["request"]["expiry_height"] = expiry_height
            request_file.write_text(json.dumps(request))
        result = network.run_command(
            "member",
            "sign",
            request_file,
            "--genesis",
            network.genesis_file,
            "--owner-key",
            firm.owner_key_file,
            "--yes",
        )
        print_log("sign:", result.returncode, result.stdout.strip(), result.stderr.strip())
        assert result.returncode == 0 or "expir" in result.stderr, f"member sign fails for another reason: {result.stderr}"
        if str(expiry_height) in result.stdout:
            return None
        time.sleep(9)
        result = network.run_command(
            "member",
            "submit",
            request_file,
            "--genesis",
            network.genesis_file,
            "--ledger-url",
            network.ledger_url,
            "--timeout",
            "10s",
        )
        print_log("submit:", result.returncode, result.stdout.strip(), result.stderr.strip())
        if network.get_account(firm)["status"] != "active":
            return "a request was executed three closing windows after it was signed, and the owner was shown no expiry"


run_reproduction(reproduce_bug)
