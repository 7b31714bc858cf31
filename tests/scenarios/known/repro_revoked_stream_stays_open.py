"""A revoked token's idle stream stays open for 15 s, and its long poll for the whole `wait`.

CHANGELOG.md: "A revoked token's open requests end within a second". Neither returns data. `--control` makes a payment
after the revocation, whose event wakes both handlers.
"""

import concurrent.futures

from support.prelude import *


def reproduce_bug():
    with create_cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        node = cluster.members[0][0]
        options = ["--config", node.config_file, "--name", "reader"]
        output = cluster.run_command("token", "create", *options, "--scope", "read").stdout
        entry = {"url": f"http://127.0.0.1:{node.port}", "config_file": "", "data_directory": "", "log_file": ""}
        reader = Server(
            cluster.binary, entry, token=next(word for word in output.split() if word.startswith("kupari_"))
        )
        require_value(wait_until(lambda: reader.call_api("GET", "/v1/token").status == 200, 5), "the token is valid")
        paths = ["/v1/events/stream", "/v1/events?after=latest&wait=20s"]
        calls = [executor.submit(reader.call_api, "GET", path, timeout=30) for path in paths]
        time.sleep(0.5)
        require_value(cluster.run_command("token", "revoke", *options).returncode == 0, "the token is revoked")
        revoked_at = time.time()
        if IS_CONTROL:
            time.sleep(1.1)
            submit_saved_payment(node, "event", "member-1", 1)
        delays = {path: round(call.result().end - revoked_at, 1) for path, call in zip(paths, calls, strict=True)}
        if max(delays.values()) > 5:
            return f"the requests ended this many seconds after the revocation: {delays}"


run_reproduction(reproduce_bug)
