# fixed:
# fixed: --same-name
"""`kupari member confirm` opens an application to votes, and a quorum's approval opens the account (docs/membership.md, "Joining").

A firm that has left applies again with its name, key and amounts, and pays in again. With --same-name, two firms apply under one name,
and the members approve both. With --control, the second application has a new name and a new key.
"""

from support.founded_network import *

IS_SAME_NAME = "--same-name" in sys.argv


def reproduce_bug():
    with Network() as network:
        voters = [network[index] for index in range(3)]

        def confirm_application(name, key_file):
            """Returns the application's digest, or None if a command refuses it."""
            path = network.directory / f"application-{next(network.counter)}.json"
            network.require_command(
                "member",
                "apply",
                "--genesis",
                network.genesis_file,
                "--member",
                name,
                "--key-file",
                key_file,
                "--address",
                f"{network.host}:7999",
                "--deposit",
                DEPOSIT,
                "--bond",
                BOND,
                "--output",
                path,
            )
            result = network.run_command("member", "confirm", path, *network.list_issuer_options(), "--yes")
            print_log("confirm:", result.returncode, result.stdout.strip().splitlines()[-1], result.stderr.strip())
            return result.stdout.split()[1] if result.returncode == 0 else None

        def approve_application(digest):
            results = [voter.run_owner_command("approve", digest) for voter in voters]
            print_log("approve:", [result.returncode for result in results], results[-1].stderr.strip())
            return all(result.returncode == 0 for result in results)

        first_key, second_key = network.directory / "first.key", network.directory / "second.key"
        network.generate_key(first_key)
        network.generate_key(second_key)
        first_digest, second_name = confirm_application("acme", first_key), "borealis" if IS_CONTROL else "acme"
        if IS_SAME_NAME:
            second_digest = confirm_application(second_name, second_key)
        require_value(approve_application(first_digest), "the first application is approved")
        if not IS_SAME_NAME:
            network.cast_votes(voters, "evict", "acme")
            second_digest = confirm_application(second_name, second_key if IS_CONTROL else first_key)
        if not second_digest:
            return None
        is_approved = approve_application(second_digest)
        is_opened = len(network.get_accounts()["data"]) == 6
        if not is_opened and not IS_SAME_NAME:
            return "confirm reported a second deposit and bond as confirmed and open to votes, but the ledger has no such application"
        if not is_opened and is_approved:
            return "confirm and every approval succeeded, but the ledger dropped the application without an account or an error"


run_reproduction(reproduce_bug)
