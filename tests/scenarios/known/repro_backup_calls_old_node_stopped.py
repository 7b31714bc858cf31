"""The new `backup` calls a running, ready node of an earlier release (KUPARI_OLD_BINARY) stopped. `--control` runs the node on the new release."""

from support.storage import *


def reproduce_bug():
    new_binary = os.path.abspath(os.environ["KUPARI_BINARY"])
    if not IS_CONTROL:
        os.environ["KUPARI_BINARY"] = os.environ["KUPARI_OLD_BINARY"]
    with create_cluster(replica_count=2) as cluster:
        time.sleep(3)
        cluster.binary = new_binary
        result = cluster.run_command(
            "backup", "--config", cluster.nodes[0].config_file, "--output-directory", cluster.root_directory + "/backup"
        )
        return result.returncode and result.stderr.strip()


run_reproduction(reproduce_bug)
