# fixed:
# fixed: --pair --megabits 8 --rows 30000
"""A node with an intact disk rejoins by itself, also if its member has a large queue.

The links between the nodes of one member carry --megabits per second. While a follower is down, the member schedules --rows
payments, which is within the limits of the queue. The follower then starts again.

--control leaves the links unlimited.
"""

import argparse
import contextlib
import json
import os
import random
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from support.fault_cluster import Cluster, format_time, require_value, run_reproduction, set_option, wait_until

REJOIN_TIMEOUT = 120


class LimitedProxy:
    """Forwards each direction of each connection at up to `bytes_per_second`."""

    def __init__(self, target_address, bytes_per_second):
        self.target_port, self.bytes_per_second, self.byte_count = (
            int(target_address.rsplit(":", 1)[1]),
            bytes_per_second,
            0,
        )
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = "127.0.0.1:%d" % self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while client := self.listener.accept()[0]:
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy_bytes, args=(source, destination), daemon=True).start()

    def copy_bytes(self, source, destination):
        idle_time = 0
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                idle_time = max(idle_time, time.monotonic() - 0.02) + len(data) / self.bytes_per_second
                time.sleep(max(0, idle_time - time.monotonic()))
                destination.sendall(data)
                self.byte_count += len(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def reproduce_fault(arguments):
    cluster, member = Cluster(options=["--block-interval", "2s"]), int(arguments.pair)
    nodes, name = cluster.members[member], f"member-{member}"
    with open(os.path.join(cluster.root_directory, "net", "addresses.json")) as address_file:
        addresses = json.load(address_file)
    proxies = [
        LimitedProxy(address, float("inf") if arguments.control else arguments.megabits * 125_000)
        for address in addresses[name]
    ]
    with open(path := os.path.join(cluster.root_directory, "limited-addresses.json"), "w") as address_file:
        json.dump({**addresses, name: [proxy.address for proxy in proxies]}, address_file)
    for node in nodes:
        set_option(node, "address_book_file", path)
    with cluster:
        leader = require_value(cluster.find_leader(member), "the member has a leader")
        follower = next(node for node in reversed(nodes) if node is not leader)
        follower.kill()
        for first in range(0, arguments.rows, 5000):
            rows = [
                {
                    "id": f"invoice-{index}",
                    "payee": "member-2",
                    "amount_minor": "700",
                    "process_after": format_time(time.time() + 86400),
                    "metadata": {"note": random.randbytes(arguments.metadata_bytes // 2).hex()},
                }
                for index in range(first, min(first + 5000, arguments.rows))
            ]
            response = wait_until(
                lambda: (response := leader.call_api("POST", "/v1/payments/bulk", rows, 30)).status == 200 and response,
                30,
            )
            require_value(response and response.body["data"][-1].get("status") == "queued", "the rows are queued")
        follower.start()
        start, byte_count = time.time(), sum(proxy.byte_count for proxy in proxies)
        is_ready = cluster.wait_until_ready([follower], REJOIN_TIMEOUT)
        description = f"after {time.time() - start:.0f} s, in which the links carried {(sum(proxy.byte_count for proxy in proxies) - byte_count) / 1e6:.0f} MB"
        if is_ready:
            return print("the follower is ready", description)
        return f"the follower is not ready {description}; it waits on {follower.get_status().get('waiting_on')!r}"


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--megabits", type=float, default=50)
parser.add_argument("--rows", type=int, default=100_000)
parser.add_argument("--metadata-bytes", type=int, default=500)
parser.add_argument("--pair", action="store_true", help="use a member with two nodes instead of three")
parser.add_argument("--control", action="store_true")
run_reproduction(lambda: reproduce_fault(parser.parse_args()))
