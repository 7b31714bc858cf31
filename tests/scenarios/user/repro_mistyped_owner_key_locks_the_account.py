# fixed:
# fixed: --secret
"""`member set-owner-key` accepts a public key with one wrong digit. The account's funds can then never leave the ledger.

--secret passes the contents of the key file, which also has 64 hexadecimal digits, instead of the public key.
--control passes the correct public key.
"""

import sys

from support.founded_network import IS_CONTROL, Network, print_log, require_value, run_reproduction


def list_arguments(network, firm):
    """Yields (key_file, argument) for each attempt of the operator."""
    for index in range(12):
        key_file = firm.directory / f"owner-{index}.key"
        public_key = network.generate_key(key_file)
        if IS_CONTROL:
            yield key_file, public_key
        elif "--secret" in sys.argv:
            yield key_file, key_file.read_text().strip()
        else:
            yield key_file, public_key[:20] + ("b" if public_key[20] == "8" else "8") + public_key[21:]


def reproduce_bug():
    with Network() as network:
        firm = network[0]
        firm.require_payment("withdrawal", "ledger", 5000)
        for attempt_count, (owner_key_file, argument) in enumerate(list_arguments(network, firm), 1):
            result = firm.run_owner_command("set-owner-key", argument)
            if result.returncode == 0:
                print_log(f"attempt {attempt_count}:", result.stdout.strip()[:60])
                break
        else:
            owner_key_file = firm.key_file

        for key_file in (owner_key_file, firm.key_file):
            firm.owner_key_file = key_file
            result = firm.run_owner_command("leave", "--yes")
            print_log(f"member leave with {key_file.name}:", result.returncode, result.stderr.strip())
            if result.returncode == 0:
                return None
            require_value("owner key" in result.stderr, f"member leave fails because of the key: {result.stderr}")
            public_key = network.require_command("keys", "show", "--key-file", owner_key_file).strip()
            if firm.run_owner_command("set-owner-key", public_key).returncode == 0:
                return None
        return "no existing key can sign leave, redeem, freeze, a vote or another set-owner-key for m0"


run_reproduction(reproduce_bug)
