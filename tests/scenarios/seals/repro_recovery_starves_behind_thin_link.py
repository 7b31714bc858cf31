"""A member that pays within seconds over a thin link must pay again soon after a restart with intact disks.

All 16 members are honest, and 15 keep paying each other. The links toward member 0 share 64 KB/s, and have a delay of 20 ms in each
direction. Member 0 restarts and pays three times, and these payments may take 120 s together. With --control, it does not restart.
With --idle, the load ends before the restart.
"""

import asyncio
import collections
import logging
import multiprocessing
import socket
import threading

from support.seals import *

MEMBER_COUNT, DELAY_SECONDS, TIMEOUT_SECONDS = int(get_argument("--members", 16)), 0.02, 120
BYTES_PER_SECOND = int(get_argument("--bytes-per-second", 64_000))


def run_proxies(routes):
    """Forwards each (listener, port, is_dialed_by_member_0) of `routes`."""
    logging.getLogger("asyncio").setLevel(logging.CRITICAL)
    link_free_time = 0

    async def copy_bytes(reader, writer, is_limited):
        nonlocal link_free_time
        loop, queue = asyncio.get_running_loop(), asyncio.Queue()

        async def write_chunks():
            while (item := await queue.get())[1]:
                await asyncio.sleep(item[0] - loop.time())
                writer.write(item[1])
            writer.close()

        task = asyncio.create_task(write_chunks())
        with contextlib.suppress(OSError):
            while not writer.is_closing() and (data := await reader.read(1460)):
                if is_limited:
                    link_free_time = max(link_free_time, loop.time()) + len(data) / BYTES_PER_SECOND
                    await asyncio.sleep(link_free_time - loop.time())
                queue.put_nowait((loop.time() + DELAY_SECONDS, data))
        queue.put_nowait((0, b""))
        await task

    async def serve_route(listener, port, is_dialed_by_member_0):
        async def forward_connection(client_reader, client_writer):
            try:
                reader, writer = await asyncio.open_connection("127.0.0.1", port)
            except OSError:
                return client_writer.close()
            await asyncio.gather(
                copy_bytes(client_reader, writer, not is_dialed_by_member_0),
                copy_bytes(reader, client_writer, is_dialed_by_member_0),
            )

        await (await asyncio.start_server(forward_connection, sock=listener)).serve_forever()

    async def serve_routes():
        await asyncio.gather(*(serve_route(*route) for route in routes))

    asyncio.run(serve_routes())


def start_proxies(cluster):
    with open(os.path.join(cluster.root_directory, "net", "addresses.json")) as address_file:
        addresses = json.load(address_file)
    routes, books = [], [dict(addresses) for _ in cluster.members]
    for peer in range(1, MEMBER_COUNT):
        for dialer, target in ((0, peer), (peer, 0)):
            listener = socket.create_server(("127.0.0.1", 0))
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            routes.append((listener, int(addresses[f"member-{target}"][0].split(":")[1]), dialer == 0))
            books[dialer][f"member-{target}"] = [f"127.0.0.1:{listener.getsockname()[1]}"]
    for node, book in zip(cluster.nodes, books):
        set_config_values(
            node.config_file, address_book_file=write_json_file(cluster, f"addresses-{node.name}.json", book)
        )
    multiprocessing.get_context("fork").Process(target=run_proxies, args=(routes,), daemon=True).start()


def reproduce_fault():
    cluster = Cluster(
        member_count=MEMBER_COUNT,
        options=["--block-interval", "1s", "--replicas", "1"],
        log_directory=os.environ.get("KUPARI_LOG_DIRECTORY"),
    )
    start_proxies(cluster)
    with cluster:
        is_load_stopped, member = threading.Event(), cluster.nodes[0]

        def submit_payments(node):
            for index in range(100_000):
                node.submit_payment(f"load-{index}", f"member-{node.member % (MEMBER_COUNT - 1) + 1}", 1, wait=2)
                if is_load_stopped.wait(0.02):
                    return

        def measure_payment_seconds(payment_id, timeout):
            start, reason_counts = time.monotonic(), collections.Counter()

            def is_paid():
                reason_counts[get_waiting_reason(member)] += 1
                return member.submit_payment(payment_id, "member-1", 1).body.get("status") in PAID_STATUSES

            outcome = "saved" if wait_until(is_paid, timeout, 0.2) else "unpaid"
            print_log(
                f"{payment_id}: {outcome} after {time.monotonic() - start:.1f} s; samples of waiting_on:",
                dict(reason_counts),
            )
            return time.monotonic() - start

        for node in cluster.nodes[1:]:
            threading.Thread(target=submit_payments, args=(node,), daemon=True).start()
        time.sleep(12)
        require_value(measure_payment_seconds("before", 15) < 15, "member 0 pays under load")
        if "--idle" in sys.argv:
            is_load_stopped.set()
        remaining_seconds = TIMEOUT_SECONDS
        for index in range(3):
            if IS_CONTROL:
                time.sleep(15)
            else:
                member.kill()
                member.start()
            remaining_seconds -= measure_payment_seconds(f"after-{index}", remaining_seconds)
            if remaining_seconds <= 0:
                return f"member 0 made only {index} of 3 payments in {TIMEOUT_SECONDS} s, and waits on {get_waiting_reason(member)!r}"


run_reproduction(reproduce_fault)
