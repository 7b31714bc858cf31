"""The answers that one member leaves unread take a bounded amount of the ledger's memory.

The network has 300 members, of which one runs, and a view of about 50 KB without any deposit or accepted head. That member opens 1,000 of
the 16,384 permitted connections, sends `POST /v1/updates` on each, and reads nothing for 130 s. The memory that they then hold is
scaled to 16,384, and compared with the 768 MiB that docs/ledger.md names for queue and uploads. With --control, it sends `GET /v1/view`.
"""

import resource
import struct

from support.restore import *

CONNECTION_COUNT, MAX_CONNECTION_COUNT, DOCUMENTED_MIB = 1_000, 16_384, 768


class RecordingProxy(TcpProxy):
    """Keeps the `Authorization` header of the member's own node."""

    authorization = None

    def should_forward(self, data):
        if match := re.search(rb"(?i)\r\nauthorization: [^\r]+", data):
            self.authorization = match[0]
        return True


def get_resident_kib(server):
    return int(re.search(r"VmRSS:\s+(\d+)", pathlib.Path(f"/proc/{server.process.pid}/status").read_text())[1])


def reproduce_bug():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = Cluster(member_count=300, options=["--replicas", "1", "--block-interval", "100ms"])
    ledger, node, connections = cluster.ledger, cluster.nodes[0], []
    try:
        proxy, config_file = RecordingProxy(ledger.port), pathlib.Path(node.config_file)
        config_file.write_text(
            config_file.read_text().replace(f"//127.0.0.1:{ledger.port}", f"//127.0.0.1:{proxy.port}")
        )
        cluster.block_links({(node, peer) for peer in cluster.nodes[1:]})
        ledger.start()
        node.start()
        require_value(wait_until(lambda: proxy.authorization, 30), "the node authenticates")
        node.kill()
        query = struct.pack("<QQ?Q?Q", 0, 0, False, 0, False, int(time.time() * 1000))
        request_line, body = (b"GET /v1/view", b"") if IS_CONTROL else (b"POST /v1/updates", query)
        request = (
            request_line
            + b" HTTP/1.1\r\nHost: ledger"
            + proxy.authorization
            + b"\r\nContent-Length: %d\r\n\r\n" % len(body)
            + body
        )
        initial_kib = get_resident_kib(ledger)
        for _ in range(CONNECTION_COUNT):
            connections.append(connection := socket.socket())
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2_048)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
            connection.connect(("127.0.0.1", ledger.port))
            connection.sendall(request * 4)
        require_value(connections[-1].recv(12, socket.MSG_PEEK) == b"HTTP/1.1 200", "the ledger answers the request")
        time.sleep(130)
        connection_kib = (get_resident_kib(ledger) - initial_kib) / CONNECTION_COUNT
        descriptor_count = len(os.listdir(f"/proc/{ledger.process.pid}/fd"))
        summary = (
            f"after 130 s the ledger has {descriptor_count} descriptors and {connection_kib:.0f} KiB per connection, "
            f"which scales to {connection_kib * MAX_CONNECTION_COUNT / 1024:.0f} MiB"
        )
        print(summary)
        if descriptor_count >= CONNECTION_COUNT and connection_kib * MAX_CONNECTION_COUNT / 1024 > DOCUMENTED_MIB:
            return summary
    finally:
        cluster.__exit__()


run_reproduction(reproduce_bug)
