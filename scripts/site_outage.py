#!/usr/bin/env python3
"""Takes one of three sites away under load and returns it, and measures the payments among the other two.

It needs root and at least three cores. Each row covers 2 s. Its connections and segments are those of all
sites, and its CPU time is that of the healthy sites' nodes.
"""

import argparse
import collections
import os
import sys
import tempfile
import time
from pathlib import Path

from site_network import SITE_COUNT, Payment, SiteNetwork

WINDOW_S = 2
BASELINE_S = 6
# Site 0 has one member more than the others, so a quorum needs it.
FAILING_SITE = 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="an optimized build of kupari")
    parser.add_argument("--fault", choices=["cut", "power-loss"], default="cut")
    parser.add_argument("--members", type=int, default=67, help="3f + 1, so that the other sites are a quorum")
    parser.add_argument("--rate", type=int, help="payments per second; by default 20 per member")
    parser.add_argument("--round-trip-ms", type=int, default=80)
    parser.add_argument("--cycles", type=int, default=2)
    parser.add_argument("--outage-s", type=int, default=14)
    parser.add_argument("--recovery-s", type=int, default=16)
    arguments = parser.parse_args()
    if arguments.members % SITE_COUNT != 1:
        parser.error(f"--members must be 3f + 1, not {arguments.members}")
    if arguments.outage_s % WINDOW_S or arguments.recovery_s % WINDOW_S:
        parser.error(f"--outage-s and --recovery-s must be multiples of {WINDOW_S}")
    return arguments


def set_outage(network: SiteNetwork, fault: str, is_down: bool) -> None:
    network.cut_flags[FAILING_SITE] = is_down
    for node in network.nodes:
        if fault == "power-loss" and node.site == FAILING_SITE:
            if is_down:
                node.process.kill()
            else:
                node.process = network.spawn_node(node.directory, node.site)


def read_counters(network: SiteNetwork) -> collections.Counter[str]:
    """Returns the TCP counters of all sites, and the clock ticks of the healthy sites' nodes."""
    counters: collections.Counter[str] = collections.Counter()
    for site in range(SITE_COUNT):
        counters.update(network.read_tcp_counters(site))
    for node in network.nodes:
        if node.site != FAILING_SITE:
            user_ticks, system_ticks = (
                Path(f"/proc/{node.process.pid}/stat").read_text().rpartition(")")[2].split()[11:13]
            )
            counters.update(cpu_ticks=int(user_ticks) + int(system_ticks))
    return counters


def compute_percentiles(payments: list[Payment], start_s: int) -> tuple[float, float]:
    """Returns the p50 and the p99, in milliseconds, of the payments of the window from `start_s`."""
    values = sorted(it.finality_ms for it in payments if start_s <= it.offset_s < start_s + WINDOW_S)
    return values[len(values) // 2], values[len(values) * 99 // 100]


def run_cycles(network: SiteNetwork, arguments: argparse.Namespace) -> None:
    start_s = time.monotonic()
    network.start_devnet(arguments.members)
    print(f"ready after {time.monotonic() - start_s:.1f} s and {read_counters(network)['PassiveOpens']} connections")
    # The followers open their passive links meanwhile.
    time.sleep(2 + arguments.members / 15)
    cycle_s = arguments.outage_s + arguments.recovery_s
    duration_s = BASELINE_S + arguments.cycles * cycle_s
    outage_offsets_s = range(BASELINE_S, duration_s, cycle_s)
    events = {offset_s: "outage" for offset_s in outage_offsets_s}
    events |= {offset_s + arguments.outage_s: "return" for offset_s in outage_offsets_s}

    bench = network.start_load(arguments.rate or 20 * arguments.members, duration_s)
    start_s, samples = time.monotonic(), []
    for offset_s in range(0, duration_s + 1, WINDOW_S):
        time.sleep(max(0.0, start_s + offset_s - time.monotonic()))
        samples.append(read_counters(network))
        if offset_s in events:
            set_outage(network, arguments.fault, is_down=events[offset_s] == "outage")
    bench.wait(timeout=180)
    network.stop_processes()
    logs = [(node.directory / "server.log").read_text() for node in network.nodes]
    print(f"handovers: {sum(log.count('handing over') for log in logs)}")

    payments = [it for it in network.read_payments() if FAILING_SITE not in (it.payer % 3, it.payee % 3)]
    print("time, s  p50, ms  p99, ms  dialed  accepted  segments    cores")
    worst_p99s_ms: dict[str, list[float]] = {"baseline": [0.0], "outage": [], "return": []}
    phase = "baseline"
    for index, offset_s in enumerate(range(0, duration_s, WINDOW_S)):
        (p50_ms, p99_ms), counts = compute_percentiles(payments, offset_s), samples[index + 1] - samples[index]
        # An event also delays the payments just before it.
        if offset_s + WINDOW_S in events:
            phase = events[offset_s + WINDOW_S]
            worst_p99s_ms[phase].append(0.0)
        worst_p99s_ms[phase][-1] = max(worst_p99s_ms[phase][-1], p99_ms)
        core_count = counts["cpu_ticks"] / os.sysconf("SC_CLK_TCK") / WINDOW_S
        print(
            f"{offset_s:7} {p50_ms:8.0f} {p99_ms:8.0f} {counts['ActiveOpens']:7} {counts['PassiveOpens']:9} "
            f"{counts['OutSegs']:9} {core_count:8.1f}  {events.get(offset_s, '')}"
        )
    for phase, p99s_ms in worst_p99s_ms.items():
        print(f"worst p99 of each {phase}: {', '.join(f'{it:.0f}' for it in p99s_ms)} ms")


def main() -> int:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="kupari-sites-") as directory:
        network = SiteNetwork(arguments.binary.resolve(), Path(directory), arguments.round_trip_ms)
        try:
            run_cycles(network, arguments)
        finally:
            network.stop_processes()
    return 0


if __name__ == "__main__":
    sys.exit(main())
