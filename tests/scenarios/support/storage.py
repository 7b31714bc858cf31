"""Steps that the storage reproductions share."""

import contextlib
import json
import socket
import threading

from support.prelude import *


def submit_bulk(node, prefix, row_count, payee="member-1", wait="30s", **fields):
    rows = [
        dict(
            id=f"{prefix}-{index}",
            payee=payee,
            amount_minor="1",
            reference=os.urandom(70).hex(),
            memo=os.urandom(70).hex(),
            **fields,
        )
        for index in range(row_count)
    ]
    deadline = time.monotonic() + 30
    while (response := node.call_api("POST", f"/v1/payments/bulk?wait={wait}", rows, 40)).status == 503:
        require_value(time.monotonic() < deadline, f"the member is ready, got {response.body}")
        time.sleep(0.2)
    require_value(response.status in (200, 201, 202), f"the bulk request succeeds, got {response.body}")


def fill_history(node, request_count=8):
    """Pays until the first history entries precede both generations of the log."""
    for request_index in range(request_count):
        submit_bulk(node, f"old-{request_index}", 5000)


class RateLimitedProxy(Proxy):
    """Limits each direction of each connection to `bytes_per_second`, if that is set, and then counts the bytes."""

    bytes_per_second, limited_byte_count = None, 0

    def copy_bytes(self, source, destination, is_response):
        with contextlib.suppress(OSError):
            while (data := source.recv(8192)) and self.mode != "close":
                if self.bytes_per_second:
                    time.sleep(len(data) / self.bytes_per_second)
                    self.limited_byte_count += len(data)
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
        source.close()


def create_sibling_proxies(cluster, member):
    """Routes the link between nodes 0 and 1 of `member` through the returned proxies."""
    addresses = json.loads(pathlib.Path(cluster.root_directory, "net", "addresses.json").read_text())
    own_addresses = addresses[f"member-{member}"]
    proxies = [RateLimitedProxy(address) for address in own_addresses[:2]]
    own_addresses[:2] = [proxy.url.removeprefix("http://") for proxy in proxies]
    path = pathlib.Path(cluster.root_directory, "proxied-addresses.json")
    path.write_text(json.dumps(addresses))
    for node in cluster.members[member][:2]:
        set_config_values(node.config_file, address_book_file=str(path))
    return proxies
