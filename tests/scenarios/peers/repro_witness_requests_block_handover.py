"""Up to f dishonest members must not be able to block a change of the committee, such as their own eviction.

Three dishonest members of 10 (f = 3) take turns in sending each honest member an unsigned witness request with a higher ballot,
within their limit of ten per second. Each request changes the witness table before its previous write has ended. An honest member
reports on a handover only after an instant in which that table is durable. The honest members evict the dishonest ones.

Each sync of an honest node takes 25 ms, so that 30 requests per second suffice. 99 dishonest members may send one per millisecond.
The script needs `cc` for that delay.

--control: the requests repeat one ballot, so they do not change the table.
"""

import contextlib
import itertools
import os
import struct
import subprocess
import threading
import time

from support.founded_network import IS_CONTROL, Network, print_log, run_reproduction
from support.raw_member import RawMember

FAILOVER_TAG, REQUEST_TAG, PREPARE_TAG = 27, 0, 0
HONEST_MEMBERS, DISHONEST_MEMBERS, REQUEST_INTERVAL_SECONDS, TIMEOUT_SECONDS = range(7), range(7, 10), 0.0335, 60
SLOW_SYNC_SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) { usleep(25000); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { usleep(25000); return syscall(SYS_fdatasync, fd); }
"""


def restart_with_slow_syncs(network, firms):
    library = network.directory / "slow_sync.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"], input=SLOW_SYNC_SOURCE, text=True, check=True)
    os.environ["LD_PRELOAD"] = str(library)
    for firm in firms:
        firm.stop()
        firm.start()
        firm.require_ready()
    del os.environ["LD_PRELOAD"]


def send_requests(senders, stop_event):
    start_time = time.monotonic()
    for number, sender in enumerate(itertools.cycle(senders), 1):
        request = struct.pack("<BBBQ", FAILOVER_TAG, REQUEST_TAG, PREPARE_TAG, 1 if IS_CONTROL else number) + bytes(64)
        for member in HONEST_MEMBERS:
            sender.send_message(member, request)
        if stop_event.wait(max(0, start_time + number * REQUEST_INTERVAL_SECONDS - time.monotonic())):
            return


def reproduce_bug():
    with Network(node_counts=(1,) * 10, block_ms=1_000) as network, contextlib.ExitStack() as stack:
        honest_firms, dishonest_firms = ([network[it] for it in members] for members in (HONEST_MEMBERS, DISHONEST_MEMBERS))
        restart_with_slow_syncs(network, honest_firms)
        for firm in dishonest_firms:
            firm.stop()
        senders = [stack.enter_context(RawMember(firm.nodes[0].config_file)) for firm in dishonest_firms]
        stop_event = threading.Event()
        thread = threading.Thread(target=send_requests, args=(senders, stop_event))
        thread.start()
        stack.callback(thread.join)
        stack.callback(stop_event.set)
        time.sleep(3)
        network.cast_votes(honest_firms, "evict", *[firm.name for firm in dishonest_firms])
        print_log("the honest members have voted")
        names = [firm.name for firm in honest_firms]
        if network.wait_for_committee(names, timeout=TIMEOUT_SECONDS):
            print_log("the eviction has finished")
            return None
        print_log(network[0].run_command("member", "status").stdout)
        stop_event.set()
        print_log("without further requests, the eviction finishes:", bool(network.wait_for_committee(names, timeout=30)))
        return f"the eviction is unfinished after {TIMEOUT_SECONDS} blocks"


run_reproduction(reproduce_bug)
