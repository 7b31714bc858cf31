"""A command that prints a list exits with 1 if the reader of its output has left."""

from client_support import *


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        submit_saved_payment(node, "row", "member-1", 1)
        environment = dict(os.environ, KUPARI_URL=get_url(node), KUPARI_TOKEN=node.token)
        reader, writer = os.pipe()
        os.close(reader)
        for command in ("payments", "statement --list", "statement --list --json", "statement --daily"):
            if subprocess.call([cluster.binary, *command.split()], stdout=writer, env=environment, timeout=30):
                return f"kupari {command} fails"


run_reproduction(reproduce_bug)
