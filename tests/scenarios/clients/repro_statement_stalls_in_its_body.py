"""`kupari statement` must continue on the next node if the first one hangs in the middle of the export.

A proxy in front of the first node forwards the start of the statement, and then nothing on any connection.
"""

import contextlib

from support.client_calls import *

# Below the 60 s after which the command gives up a silent export.
COMMAND_TIMEOUT = 50


class StallingProxy(Proxy):
    def copy_bytes(self, source, destination, is_response):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if self.mode == "discard":
                    continue
                if is_response and b",opening," in data:
                    self.mode, data = "discard", data[: data.index(b",opening,")]
                destination.sendall(data)


def reproduce_bug():
    with create_cluster() as cluster:
        node = cluster.nodes[0]
        result = run_client(cluster, [node], "pay", "--payee", "member-1", "--amount", "5")
        require_value(result.returncode == 0, f"a payment is saved: {result.stderr}")
        run_client(cluster, [node], "settle")
        export = lambda: run_client(cluster, [node], "statement", "1").stdout
        expected = require_value(wait_until(export, 60, 0.3), "statement 1 exists")
        proxy = StallingProxy(get_url(node))
        arguments = ["statement", "1", "--url", f"{proxy.url},{get_url(node)}"]
        try:
            result = run_client(cluster, [node], *arguments, timeout=COMMAND_TIMEOUT)
        except subprocess.TimeoutExpired:
            return f"the command stayed on the silent node for {COMMAND_TIMEOUT} s"
        require_value(proxy.mode == "discard", "the export starts on the first node")
        if (result.returncode, result.stdout) != (0, expected):
            return f"the export is {result.stdout!r}: {result.stderr}"


run_reproduction(reproduce_bug)
