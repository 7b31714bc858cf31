"""A node with one corrupt history entry starts after its failed index volume is replaced, because its sibling has the entry.

The previous index is unreadable, and the operator sets a new `index_directory`. With `--control`, the previous index is missing.
"""

from support.operator_commands import *
from support.storage import fill_history


def reproduce_bug():
    cluster = create_cluster(replica_count=2)
    node = cluster.members[0][1]
    archive_directory = os.path.join(cluster.root_directory, "archive")
    enable_archive(node, archive_directory, 1024)
    with cluster:
        fill_history(node)
        node.kill()
        invert_byte(os.path.join(node.data_directory, "history"), 100_000)
        previous_index = pathlib.Path(archive_directory, "indexes-0-1", "index")
        shutil.rmtree(previous_index)
        if not IS_CONTROL:
            # Reading it fails with ENOTDIR, which the node handles like EIO.
            previous_index.touch()
        index_directory = os.path.join(cluster.root_directory, "new-indexes")
        os.mkdir(index_directory)
        with open(node.config_file, "a") as config_file:
            config_file.write(f'\nindex_directory = "{index_directory}"\n')
        node.start()
        if not cluster.wait_until_ready([node], 25):
            require_value(cluster.members[0][0].is_ready(), "the sibling is ready")
            return f"the node does not start: {node.call_api('GET', '/readyz').body.get('detail')}"


run_reproduction(reproduce_bug)
