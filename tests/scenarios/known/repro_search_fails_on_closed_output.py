"""`kupari payments | head` exits with 1 and "Broken pipe". With --control, the command is `kupari balance`."""

from client_support import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        submit_saved_payment(node, "INV-1", "member-1", 1000)
        read_descriptor, write_descriptor = os.pipe()
        os.close(read_descriptor)
        result = subprocess.run(
            [cluster.binary, "balance" if IS_CONTROL else "payments", "--url", get_url(node)],
            stdout=write_descriptor,
            stderr=subprocess.PIPE,
            text=True,
            env=dict(os.environ, KUPARI_TOKEN=node.token),
            check=False,
        )
        if result.returncode != 0:
            require_value("Broken pipe" in result.stderr, f"the closed output is the cause, got {result.stderr}")
            return f"exit code {result.returncode}: {result.stderr}"


run_reproduction(reproduce_bug)
