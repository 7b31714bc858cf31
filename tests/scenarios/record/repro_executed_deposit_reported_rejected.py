"""A deposit that the ledger has executed is reported as rejected when the client repeats it during a key replacement.

The client gets 202 and repeats the request, as docs/api.md tells it to. The member's node key is replaced in between.
`--control` replaces no key.
"""

from record_cluster import Cluster, require_value, run_reproduction, wait_until

OPENING_DEPOSIT, AMOUNT = 1000, 50000


def reproduce_bug(is_control):
    with Cluster([OPENING_DEPOSIT] * 4, [2] * 4, ["--block-interval", "1s"], has_proxies=False) as cluster:
        node, body = cluster.members[0][0], {"id": "top-up-1", "amount_minor": str(AMOUNT)}

        def get_deposited_amount():
            return int(cluster.get_accounts()["data"][0]["deposited_minor"]) - OPENING_DEPOSIT

        first = node.call_api("POST", "/v1/deposits?wait=0s", body)
        print("first request:", first.status, first.body)
        require_value(first.status in (201, 202), "the deposit is accepted")
        require_value(wait_until(lambda: get_deposited_amount() == AMOUNT, 30), "the ledger executes the deposit")
        if not is_control:
            (key_file, _), (_, owner_public_key) = cluster.create_key(), cluster.create_key()
            result = cluster.run_member_command(
                0, "rotate-keys", "--new-key-file", key_file, "--new-owner-key", owner_public_key
            )
            require_value(result.returncode == 0, f"rotate-keys: {result.stderr}")
        repeat = node.call_api("POST", "/v1/deposits?wait=5s", body, 20)
        print("repeat:", repeat.status, repeat.body)
        require_value(repeat.status, "the node answers the repeat")
        if repeat.status >= 400 and not repeat.body["retryable"]:
            return (
                f"the ledger has moved {get_deposited_amount()} for this id, but its repeat gets "
                f"{repeat.status} {repeat.body['code']} with retryable false"
            )


run_reproduction(reproduce_bug)
