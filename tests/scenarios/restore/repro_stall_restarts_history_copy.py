"""A rebuilt node rejoins, although the link to its siblings stalls briefly more often than the history copy takes.

Member 0 has about 60 MB of history and an empty queue. Its siblings' links carry 13 Mbit/s, so one copy takes about 40 s.
The links stall for 2.5 s every 30 s, and lose no data. With --control, they do not stall.
"""

from operators import repro_large_snapshot_never_installs as sibling_links
from support.restore import *

sibling_links.LINK_BYTES_PER_SECOND = 250_000_000
is_link_open = threading.Event()


class StallingSocket:
    """Delays each send on `connection` until `is_link_open` is set."""

    def __init__(self, connection):
        self.connection, self.shutdown = connection, connection.shutdown

    def sendall(self, chunk):
        is_link_open.wait()
        self.connection.sendall(chunk)


class StallingProxy(sibling_links.ThrottledProxy):
    def forward_bytes(self, source, destination):
        super().forward_bytes(source, StallingSocket(destination))


def reproduce_bug():
    cluster = Cluster(options=["--block-interval", "1s"], log_directory=os.environ.get("KUPARI_LOG_DIRECTORY"))
    nodes, sibling_links.ThrottledProxy = cluster.members[0], StallingProxy
    proxies = sibling_links.route_siblings_through_proxies(cluster, nodes)
    is_link_open.set()
    with cluster:
        for _ in range(300):
            rows = [
                {
                    "id": os.urandom(8).hex(),
                    "payee": "member-1",
                    "amount_minor": "1",
                    "metadata": {"note": os.urandom(490).hex()},
                }
                for _ in range(200)
            ]
            require_value(
                nodes[0].call_api("POST", "/v1/payments/bulk?wait=10s", rows, 15).status == 200,
                "the payments are saved",
            )
        require_value(cluster.wait_until_ready(nodes, 20), "every node is ready before the rebuild")
        follower = select_standby_nodes(cluster)[0]
        follower.replace_disk()
        sibling_links.LINK_BYTES_PER_SECOND = 1_625_000
        initial_byte_count, start_time = sum(proxy.byte_count for proxy in proxies), time.monotonic()
        follower.start()
        history_file = pathlib.Path(follower.data_directory, "history")
        for _ in range(5):
            if is_ready := cluster.wait_until_ready([follower], 27):
                break
            size_before = history_file.stat().st_size
            if not IS_CONTROL:
                is_link_open.clear()
            time.sleep(2.5)
            is_link_open.set()
            time.sleep(0.5)
            print(f"the copied history went from {size_before} to {history_file.stat().st_size} bytes")
        summary = f"{(sum(proxy.byte_count for proxy in proxies) - initial_byte_count) / 1e6:.0f} MB crossed the links in {time.monotonic() - start_time:.0f} s"
        print(summary)
        if not is_ready:
            return f"the rebuilt node is not ready after {summary}"


run_reproduction(reproduce_bug)
