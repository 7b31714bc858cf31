# fixed:
# fixed: --misspelled-setting
"""`kupari token revoke` exits 0, and the token still pays 2 s later.

By default two tokens are revoked concurrently, in up to 20 rounds; `--control` revokes them in turn.
With `--misspelled-setting`, the file has an unknown setting outside `[api]`; `--control` spells it correctly.
"""

from support.client_calls import *


def reproduce_bug():
    is_misspelled = "--misspelled-setting" in sys.argv
    with create_cluster() as cluster:
        node = cluster.members[0][0]
        for round_index in range(1 if is_misspelled else 20):
            names = [f"clerk-{round_index}-{index}" for index in range(2)]
            tokens = [
                cluster.run_command(
                    "token", "create", "--config", node.config_file, "--name", name, "--scope", "pay"
                ).stdout.strip()
                for name in names
            ]
            node.token = tokens[-1]
            require_value(
                wait_until(lambda: node.call_api("GET", "/v1/token").status == 200, 5),
                "the node accepts the new tokens",
            )
            if is_misspelled:
                set_config_values(node.config_file, **{"worker_threads" if IS_CONTROL else "worker_thread": 2})
            processes = []
            for name in names:
                processes.append(
                    subprocess.Popen([cluster.binary, "token", "revoke", "--config", node.config_file, "--name", name])
                )
                if IS_CONTROL or is_misspelled:
                    processes[-1].wait()
            exit_codes = [process.wait() for process in processes]
            time.sleep(2)
            for name, node.token, exit_code in zip(names, tokens, exit_codes):
                if exit_code == 0 and node.submit_payment(name, "member-1", 100, wait=10).status == 201:
                    return f"round {round_index}: the revocation of {name} exited 0, and the token then made a saved payment"


run_reproduction(reproduce_bug)
