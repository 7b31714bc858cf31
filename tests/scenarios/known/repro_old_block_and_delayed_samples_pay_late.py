# fixed:
"""A restarted node pays a payment after its expiry if its first block is old and its first clock samples are delayed.

Every clock is correct, and the ledger runs throughout. Member 0 restarts 7 s after a block,
and the traffic to it stalls once for 3 s at the end of each link's handshake. `--control` omits that stall.
"""

import contextlib
import json
import socket

from support.prelude import *

# It is below the 4 s of HELLO_TIMEOUT.
STALL_SECONDS = 0 if IS_CONTROL else 3
# The hello or welcome, and the first TLS flight.
HANDSHAKE_CHUNK_COUNT = 2


class StallingProxy(Proxy):
    """Delays the data after the handshake by `stall_seconds`, in responses if `stalls_responses`, else in requests."""

    def __init__(self, target_address: str, stalls_responses: bool) -> None:
        self.stalls_responses, self.stall_seconds = stalls_responses, 0
        super().__init__(target_address)

    def copy_bytes(self, source, destination, is_response):
        chunk_count = 0
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                chunk_count += 1
                if is_response == self.stalls_responses and chunk_count == HANDSHAKE_CHUNK_COUNT + 1:
                    time.sleep(self.stall_seconds)
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def create_stalling_proxies(cluster: Cluster) -> list[StallingProxy]:
    """Routes each link of member 0 through a proxy that can stall the traffic to that member."""
    proxies = []
    for dialer in cluster.nodes:
        addresses = json.loads(pathlib.Path(cluster.root_directory, "net", "addresses.json").read_text())
        for member in (1, 2, 3) if dialer.member == 0 else (0,):
            proxies.append(StallingProxy(addresses[f"member-{member}"][0], dialer.member == 0))
            addresses[f"member-{member}"] = [proxies[-1].url.removeprefix("http://")]
        path = pathlib.Path(cluster.root_directory, f"addresses-{dialer.name}.json")
        path.write_text(json.dumps(addresses))
        set_config_values(dialer.config_file, address_book_file=str(path))
    return proxies


def reproduce_bug() -> str | None:
    cluster = create_cluster(block_interval="2m")
    node, proxies = cluster.nodes[0], create_stalling_proxies(cluster)
    with cluster:
        expiry_time = time.time() + 18
        response = node.submit_payment("bid", "member-1", DEPOSIT + 1, expires_at=format_time(expiry_time))
        require_value(response.status == 202, "bid is accepted")
        node.kill()
        time.sleep(7)
        for proxy in proxies:
            proxy.stall_seconds = STALL_SECONDS
        start_member(cluster, 0)
        time.sleep(max(0, expiry_time + 0.6 - time.time()))
        delay_seconds = time.time() - expiry_time
        submit_saved_payment(cluster.nodes[2], "funds", "member-0", 1)
        final_statuses = (*PAID_STATUSES, "expired")
        require_value(wait_until(lambda: node.get_payment_status("bid") in final_statuses, 15), "bid becomes final")
        if node.get_payment_status("bid") in PAID_STATUSES:
            require_value(wait_until(lambda: "bid" in list_received_ids(cluster.nodes[1]), 10), "the payee has bid")
            return f"bid is paid with funds that were sent {delay_seconds:.1f} s after its expires_at"
        return None


run_reproduction(reproduce_bug)
