"""A node with an empty disk rejoins by itself, whatever the size of its member's queue.

The nodes of member 0 reach each other through a proxy that limits each direction of a connection to
100 Mbit/s (`--mbit N`). The member has 200,000 scheduled payments (`--payments N`) with 300 bytes of metadata
(`--metadata-bytes N`), within the queue's limits. Their snapshot of about 105 MB takes 8.4 s on that link.
One follower is rebuilt as in docs/runbook.md, and must be ready within 120 s. `--control` uses a limit of
2,000 Mbit/s. `--replicas N` sets the number of nodes per member, and `--history-mb N` adds saved payments first.
"""

import json
import os
import re
import socket
import sys
import threading
import time

from support.operator_cluster import *


def get_option(name, default):
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


LINK_BYTES_PER_SECOND = get_option("--mbit", 2000 if IS_CONTROL else 100) * 125_000
PAYMENT_COUNT, REPLICA_COUNT, REJOIN_TIMEOUT = get_option("--payments", 200_000), get_option("--replicas", 3), 120
METADATA_BYTES, HISTORY_MEGABYTES = get_option("--metadata-bytes", 300), get_option("--history-mb", 0)


class ThrottledProxy:
    """Forwards TCP connections on loopback to `target_port`, without loss or added latency."""

    def __init__(self, target_port):
        self.target_port, self.byte_count = target_port, 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=(source, destination), daemon=True).start()

    def forward_bytes(self, source, destination):
        next_send_time = 0
        try:
            while chunk := source.recv(1 << 16):
                next_send_time = max(next_send_time, time.monotonic() - 0.01) + len(chunk) / LINK_BYTES_PER_SECOND
                time.sleep(max(0, next_send_time - time.monotonic()))
                destination.sendall(chunk)
                self.byte_count += len(chunk)
        except OSError:
            pass
        for connection in (source, destination):
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def route_siblings_through_proxies(cluster, nodes):
    """Gives `nodes` an address book in which their own member's addresses are proxies."""
    with open(os.path.join(cluster.root_directory, "net", "addresses.json")) as address_file:
        addresses = json.load(address_file)
    proxies = [ThrottledProxy(int(address.rsplit(":", 1)[1])) for address in addresses["member-0"]]
    addresses["member-0"] = [f"127.0.0.1:{proxy.port}" for proxy in proxies]
    address_path = os.path.join(cluster.root_directory, "proxied-addresses.json")
    with open(address_path, "w") as address_file:
        json.dump(addresses, address_file)
    for node in nodes:
        with open(node.config_file) as config_file:
            text = re.sub(r"address_book_file = .*", f'address_book_file = "{address_path}"', config_file.read())
        with open(node.config_file, "w") as config_file:
            config_file.write(text)
    return proxies


def reproduce_fault():
    cluster = Cluster(options=["--block-interval", "1s", "--replicas", str(REPLICA_COUNT)])
    nodes = cluster.members[0]
    proxies = route_siblings_through_proxies(cluster, nodes)
    with cluster:
        leader = require_value(cluster.find_leader(0), "member 0 has a leader")
        for _ in range(HISTORY_MEGABYTES):
            rows = [
                {
                    "id": os.urandom(8).hex(),
                    "payee": "member-1",
                    "amount_minor": "1",
                    "metadata": {"note": os.urandom(490).hex()},
                }
                for _ in range(1000)
            ]
            require_value(
                wait_until(lambda: leader.call_api("POST", "/v1/payments/bulk", rows, 10).status == 200, 20),
                "the payments are accepted",
            )
        fields = {"process_after": format_time(time.time() + 86_400), "reference": "Freight charges " + "x" * 100}
        if METADATA_BYTES:
            fields["metadata"] = {"note": "y" * METADATA_BYTES}
        for start in range(0, PAYMENT_COUNT, 1000):
            payment_ids = [f"invoice-{index:028}" for index in range(start, start + 1000)]
            is_accepted = lambda: (
                submit_bulk(leader, payment_ids, "member-1", wait=0, **fields).raw.count(b'"queued"')
                == len(payment_ids)
            )
            require_value(wait_until(is_accepted, 20), f"the payments from index {start} are queued")
        require_value(cluster.wait_until_ready(nodes, 20), "every node is ready before the rebuild")

        follower = next(node for node in reversed(nodes) if not node.get_node_status().get("leading"))
        stop_node(follower)
        follower.replace_disk()
        initial_byte_count, start_time = sum(proxy.byte_count for proxy in proxies), time.monotonic()
        follower.start()
        is_ready = cluster.wait_until_ready([follower], REJOIN_TIMEOUT)
        megabytes = (sum(proxy.byte_count for proxy in proxies) - initial_byte_count) / 1e6
        print(f"{megabytes:.0f} MB crossed the sibling links in {time.monotonic() - start_time:.1f} s")
        if not is_ready:
            detail = follower.call_api("GET", "/readyz").body.get("detail")
            return f"the rebuilt node {follower.name} is not ready after {REJOIN_TIMEOUT} s and {megabytes:.0f} MB of transfers: {detail}"


if __name__ == "__main__":
    run_reproduction(reproduce_fault)
