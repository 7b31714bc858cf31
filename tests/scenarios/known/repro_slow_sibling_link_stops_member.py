# fixed:
# fixed: --pair
"""A leader whose links to its siblings become slow keeps every call waiting behind one large entry.

The links between the leader and its siblings drop to --kilobytes per second. Every link to other members is unlimited.
One request then schedules 5,000 payments, and a client sends single payments to each node in turn.

--control leaves the links unlimited.
"""

import argparse
import contextlib
import itertools
import json
import os
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from support.fault_cluster import Cluster, format_time, require_value, run_reproduction, set_option, wait_until

TIMEOUT_SECONDS = 40


class LimitedProxy:
    """Forwards each direction of each connection at up to `bytes_per_second`."""

    def __init__(self, target_address):
        self.target_port, self.bytes_per_second = int(target_address.rsplit(":", 1)[1]), float("inf")
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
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
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                time.sleep(len(data) / self.bytes_per_second)
                destination.sendall(data)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def reproduce_fault(arguments):
    cluster, member = Cluster(options=["--block-interval", "1s"]), int(arguments.pair)
    nodes, name, proxies = cluster.members[member], f"member-{member}", {}
    with open(os.path.join(cluster.root_directory, "net", "addresses.json")) as address_file:
        addresses = json.load(address_file)
    for dialer in nodes:
        proxies.update({(dialer, node): LimitedProxy(addresses[name][node.replica]) for node in nodes})
        with open(path := os.path.join(cluster.root_directory, f"addresses-{dialer.name}.json"), "w") as address_file:
            json.dump({**addresses, name: [proxies[dialer, node].address for node in nodes]}, address_file)
        set_option(dialer, "address_book_file", path)
    with cluster:
        leader = require_value(cluster.find_leader(member), "the member has a leader")
        for endpoints, proxy in proxies.items():
            if leader in endpoints and not arguments.control:
                proxy.bytes_per_second = arguments.kilobytes * 1000
        fields = {"payee": "member-2", "amount_minor": "7", "process_after": format_time(time.time() + 86400)}
        rows = [{"id": f"invoice-{index}", "metadata": {"note": "n" * 500}, **fields} for index in range(5000)]
        leader.call_api("POST", "/v1/payments/bulk", rows, 1)
        start, node_cycle = time.time(), itertools.cycle(nodes)
        if wait_until(
            lambda: next(node_cycle).submit_payment("single", "member-2", 1, wait=1).status == 201, TIMEOUT_SECONDS
        ):
            return print(f"a single payment was saved after {time.time() - start:.1f} s")
        for node in nodes:
            status = node.call_api("GET", "/v1/status", timeout=15).body
            print(
                node.name,
                {key: status.get(key) for key in ("ready", "waiting_on", "warnings")},
                (status.get("node") or {}).get("leading"),
            )
        description = (
            f"{name} has saved no payment for {TIMEOUT_SECONDS} s, and node {leader.replica} has kept its write quorum"
        )
        print(f"BUG: {description}")
        return description


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--kilobytes", type=float, default=32)
parser.add_argument("--pair", action="store_true", help="use a member with two nodes instead of three")
parser.add_argument("--control", action="store_true")
run_reproduction(lambda: reproduce_fault(parser.parse_args()))
