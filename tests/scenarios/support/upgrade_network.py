"""A founded network whose servers run either the release of format version 8 or the program under test."""

from support.founded_network import *

OLD_BINARY, NEW_BINARY = (os.path.abspath(os.environ[it]) for it in ("KUPARI_MAIN_BINARY", "KUPARI_BINARY"))


def start_server(server):
    if not server.is_running():
        with open(server.log_file, "ab") as log:
            command = [getattr(server, "binary", server.network.binary), *map(str, server.arguments)]
            server.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


Server.start = start_server


class UpgradeNetwork(Network):
    """`binary` runs the commands, and each server that has no `binary` of its own."""

    def __init__(self, *arguments, binary=OLD_BINARY, **options):
        super().__init__(*arguments, **options)
        self.binary = binary

    def install_binary(self, servers, binary):
        for server in servers:
            server.stop()
            server.binary = binary
            server.start()
            if isinstance(server, Node):
                server.firm.require_ready()

    def list_nodes(self):
        return [node for firm in self.firms.values() for node in firm.nodes if node.is_running()]

    def activate_version_9(self, timeout=90):
        self.install_binary(self.list_nodes() + [self.mirror, self.ledger], NEW_BINARY)
        self.binary = NEW_BINARY
        versions = lambda: {(it.get_status().get("node") or {}).get("format_version") for it in self.list_nodes()}
        require_value(wait_until(lambda: versions() == {9}, timeout), "version 9 is activated")


def call_with_token(node, token, *arguments):
    saved_token, node.firm.token = node.firm.token, token
    try:
        return node.call_api(*arguments)
    finally:
        node.firm.token = saved_token


def run_client(binary, node, *arguments, token=None):
    environment = {**os.environ, "KUPARI_URL": node.url, "KUPARI_TOKEN": token or node.firm.token}
    return subprocess.run(
        [binary, *map(str, arguments)],
        env=environment,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
    )
