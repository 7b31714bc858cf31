# fixed:
# fixed: --both-copies
# fixed: --control --self-test
"""Every answer that clients get under overlapping faults keeps the promises of the manual.

Clients pay, withdraw, deposit, cancel and read, while nodes and the ledger are killed, paused and cut off, and nodes lose disks. The ledger
loses its disk too, one member is restored from a backup, and one closes. `--control` injects no fault.
With `--both-copies`, the mirror loses its disk as well, and the ledger is restored from the members.
With `--self-test`, the checker must also detect each corruption of the record in record_corruptions.py.
"""

import argparse
import collections
import os
import pickle
import random
import time

from support.fault_cluster import FaultCluster, require_value, run_reproduction
from support.fault_injector import Injector
from support.record_checker import check_record
from support.record_corruptions import list_undetected_corruptions
from support.recorded_workload import OPENING_DEPOSIT, Workload, collect_final_state

OPTIONS = [
    "--block-interval",
    "500ms",
    "--settlement-interval",
    "5s",
    "--closing-window",
    "168h",
    "--deposit",
    str(OPENING_DEPOSIT),
]
PHASE_SECONDS = 4


def inject_faults(injector, loses_both_copies):
    """Returns whether the network has recovered."""
    generator, members = injector.generator, injector.cluster.members
    restored_member, closing_member = (generator.randrange(len(members)) for _ in range(2))
    injector.run_timers(time.time() + PHASE_SECONDS)
    for member, nodes in enumerate(members):
        injector.save_disks(member)
        injector.save_backup(generator.choice(nodes))
    if loses_both_copies:
        injector.restore_ledger()
    else:
        injector.erase_ledger_disk()
    injector.inject_random_faults(2 * PHASE_SECONDS)
    if not injector.check_recovery():
        return False
    injector.run_timers(time.time() + 1)
    generator.choice([injector.roll_back_member, injector.split_locks])(restored_member, 1)
    injector.inject_random_faults(2 * PHASE_SECONDS)
    if not injector.check_recovery():
        return False
    injector.inject_random_faults(PHASE_SECONDS)
    injector.close_account(closing_member)
    injector.inject_random_faults(PHASE_SECONDS)
    return injector.check_recovery()


def record_history(arguments):
    cluster = FaultCluster(None, 4, OPTIONS, arguments.output_directory)
    clock_server = random.Random(arguments.seed).choice(cluster.nodes)
    cluster.set_clock_offset(clock_server, 0)
    with cluster:
        workload = Workload(cluster, arguments.seed)
        try:
            if arguments.control:
                time.sleep(4 * PHASE_SECONDS)
            if arguments.control or inject_faults(Injector(cluster, workload, clock_server), arguments.both_copies):
                collect_final_state(cluster, workload)
        finally:
            workload.is_stopped = True
        for thread in workload.threads:
            thread.join(15)
        for server in cluster.nodes + [cluster.ledger]:
            server.kill()
            with open(server.log_file, errors="replace") as log:
                panics = [line for line in log if "panicked" in line or "ignoring a faulty member" in line]
            if server.unexpected_exit_codes or panics:
                workload.add_violation(
                    "unexpected exit, panic or ban", (server.name, server.unexpected_exit_codes, panics[:2])
                )
        return workload.record


def reproduce_fault():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="selects the requests and faults, but not their timing")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--both-copies", action="store_true")
    parser.add_argument("--self-test", action="store_true")
    parser.add_argument("--output-directory", help="keeps the logs and the record")
    arguments = parser.parse_args()
    record = record_history(arguments)
    if arguments.output_directory:
        with open(os.path.join(arguments.output_directory, "record.pickle"), "wb") as record_file:
            pickle.dump(record, record_file)
    violations = collections.defaultdict(list)
    for kind, detail in check_record(record):
        violations[kind].append(detail)
    events = [event for feeds in record.get("feeds", []) for event in feeds[0]]
    event_counts = collections.Counter(event["type"] for event in events)
    print("faults:", dict(record["fault_counts"]))
    print("requests:", record["request_counts"].total(), "events:", dict(event_counts))
    for kind, details in violations.items():
        print(f"{kind} ({len(details)}): {str(details[0])[:1500]}")
    if violations:
        return "; ".join(violations)
    require_value(
        any(event["type"] == "payment.saved" and event["data"]["payee"] == "ledger" for event in events),
        "a withdrawal is saved",
    )
    if not arguments.control:
        if not event_counts["member.rolled_back"]:
            return "the restored member reports no rollback"
        require_value(
            any(account["status"] == "closed" for account in record["final_accounts"]["data"]), "an account is closed"
        )
    if arguments.self_test and (names := list_undetected_corruptions(record)):
        return f"the checker misses the corruptions {names}"


run_reproduction(reproduce_fault)
