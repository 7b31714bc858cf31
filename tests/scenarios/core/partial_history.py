"""Brings one node of a trio into the state in which it votes but is still copying the history."""

import contextlib
import json
import os
import socket
import threading
import time
import uuid

from support.cluster import require_value, wait_until
from support.operations import set_config_values

THROTTLED_BYTES_PER_SECOND = 1_000_000


class ThrottlingProxy:
    """A loopback TCP proxy. `bytes_per_second` limits each direction, unless it is None."""

    def __init__(self, target_address):
        self.target_port, self.bytes_per_second = int(target_address.rsplit(":", 1)[1]), None
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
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
            while data := source.recv(16384):
                if rate := self.bytes_per_second:
                    time.sleep(len(data) / rate)
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
        source.close()


def route_through_proxies(cluster, first, second):
    """Routes the link between two siblings through proxies from their next start, and returns the proxies."""
    proxies = []
    for dialer, listener in ((first, second), (second, first)):
        with open(os.path.join(cluster.root_directory, "net", "addresses.json")) as address_file:
            address_book = json.load(address_file)
        addresses = address_book[f"member-{listener.member}"]
        proxies.append(ThrottlingProxy(addresses[listener.replica]))
        addresses[listener.replica] = proxies[-1].address
        path = os.path.join(cluster.root_directory, f"addresses-{dialer.name}.json")
        with open(path, "w") as address_file:
            json.dump(address_book, address_file)
        set_config_values(dialer.config_file, address_book_file=path)
    return proxies


def set_throttled(proxies, is_throttled):
    for proxy in proxies:
        proxy.bytes_per_second = THROTTLED_BYTES_PER_SECOND if is_throttled else None


def fill_history(node, payment_count):
    """Saves `payment_count` payments, each of which adds about 320 bytes to the history."""
    for _ in range(payment_count // 5000):
        rows = [
            {
                "id": uuid.uuid4().hex,
                "payee": "member-1",
                "amount_minor": "1",
                "reference": os.urandom(70).hex(),
                "memo": os.urandom(70).hex(),
            }
            for _ in range(5000)
        ]
        submit_rows = lambda: node.call_api("POST", "/v1/payments/bulk?wait=30s", {"payments": rows}, 40)
        is_saved = lambda: all(
            row.get("status") in ("saved", "settled") for row in submit_rows().body.get("data", [{}])
        )
        require_value(wait_until(is_saved, 60, 0.5), "5000 payments are saved within 60 s")


def wait_until_voting_without_history(node):
    def is_partial_voter():
        status = node.get_node_status()
        return status.get("vouched") and status.get("missing_history_bytes")

    require_value(wait_until(is_partial_voter, 40, 0.02), f"node {node.name} votes before it has the history")
