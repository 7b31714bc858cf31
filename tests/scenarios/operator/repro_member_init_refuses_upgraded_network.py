"""`kupari member init`, step 5 of "Joining", must accept the genesis file of a network that 70bcbd7 has founded.

With --control, the tested program founds the network.
"""

import os

from common import *


def reproduce_bug():
    binary = os.environ["KUPARI_BINARY"]
    with create_cluster(binary if IS_CONTROL else os.environ["KUPARI_OLD_BINARY"]) as cluster:
        cluster.binary = binary
        get_path = lambda *names: os.path.join(cluster.root_directory, "net", *names)
        files = ["--genesis", get_path("genesis.json"), "--address-book", get_path("addresses.json")]
        options = [
            "--key-file",
            get_path("member-0", "member.key"),
            "--ledger-url",
            f"http://127.0.0.1:{cluster.ledger.port}",
        ]
        result = cluster.run_command(
            "member", "init", *files, *options, "--output-directory", get_path("nodes"), "--yes"
        )
        return f"member init has exit code {result.returncode}: {result.stderr.strip()}" if result.returncode else None


run_reproduction(reproduce_bug)
