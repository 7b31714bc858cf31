#!/usr/bin/env python3
"""Prints what a bundle costs the leaders and the followers of a running devnet on this machine.

Usage: scripts/node_costs.py KUPARI DIRECTORY SECONDS

Start it during `kupari bench`. It leaves out the busiest tenth of the members. Without bundles, the
figures are per second.
"""

import json
import os
import re
import subprocess
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from pathlib import Path

METRIC_PATTERN = re.compile(r"^kupari_(\S+) ([0-9.e+-]+)$", re.MULTILINE)
MESSAGE_PATTERN = re.compile(r'peer_received_messages_total\{type="(\w+)"\}')
# Reading the metrics costs a node more than a bundle does, so only a sample serves them.
METRICS_NODE_COUNT = 25


def read_metrics(url: str) -> Counter[str]:
    with urllib.request.urlopen(f"{url}/metrics", timeout=30) as response:
        text = response.read().decode()
    return Counter({name: float(value) for name, value in METRIC_PATTERN.findall(text)})


def read_counters(process_id: int) -> Counter[str]:
    counters: Counter[str] = Counter()
    for thread in Path(f"/proc/{process_id}/task").iterdir():
        try:
            name = "core" if thread.name == str(process_id) else (thread / "comm").read_text()
            run_ns, _, switch_count = map(int, (thread / "schedstat").read_text().split())
        except OSError:
            continue
        counters[f"{name.strip()} us"] += run_ns // 1000
        counters[f"{name.strip()} switches"] += switch_count
    # Unlike the sum of the threads, this includes those that have ended.
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    counters["all us"] = sum(map(int, fields[11:13])) * 1_000_000 // os.sysconf("SC_CLK_TCK")
    for line in Path(f"/proc/{process_id}/io").read_text().splitlines():
        name, value = line.split(": ")
        if name in ("read_bytes", "write_bytes", "wchar", "syscw"):
            counters[name] = int(value)
    return counters


def main() -> None:
    program, directory, seconds = sys.argv[1], sys.argv[2], float(sys.argv[3])
    command = [program, "devnet", "status", "--directory", directory, "--json"]
    nodes = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)["nodes"]
    nodes = nodes[len(nodes) // 10 :]
    sampled = nodes[:: max(1, len(nodes) // METRICS_NODE_COUNT) | 1]
    start = time.monotonic()
    first_metrics = [read_metrics(node["url"]) for node in sampled]
    counters_start = time.monotonic()
    first_counters = [read_counters(node["pid"]) for node in nodes]
    time.sleep(seconds)
    metrics_seconds = time.monotonic() - start
    last_metrics = [read_metrics(node["url"]) for node in sampled]
    counters_seconds = time.monotonic() - counters_start
    last_counters = [read_counters(node["pid"]) for node in nodes]

    rates: dict[str, list[dict[str, float]]] = defaultdict(list)
    for first, last in zip(first_metrics, last_metrics, strict=True):
        metrics: dict[str, float] = defaultdict(float)
        for name, value in (last - first).items():
            if match := MESSAGE_PATTERN.fullmatch(name):
                metrics[match[1]] = value / metrics_seconds
            elif name == "disk_sync_duration_seconds_count":
                metrics["syncs"] = value / metrics_seconds
        rates["leader metrics" if last["leading"] else "follower metrics"].append(metrics)
    for node, first, last in zip(nodes, first_counters, last_counters, strict=True):
        # Only a leader has a link to every member.
        is_leader = len(list(Path(f"/proc/{node['pid']}/fd").iterdir())) > len(nodes) / 3 + 20
        counters = {name: it / counters_seconds for name, it in (last - first).items()}
        rates["leader" if is_leader else "follower"].append(counters)

    leaders = rates["leader metrics"]
    bundle_rate = sum(metrics["certificate"] for metrics in leaders) / len(leaders)
    print(f"{bundle_rate:.1f} bundles/s")
    for role, samples in sorted(rates.items()):
        divisor = len(samples) * (bundle_rate or 1)
        names = {name for sample in samples for name in sample}
        means = {name: sum(sample.get(name, 0) for sample in samples) / divisor for name in names}
        cells = [f"{name} {mean:.{int(mean < 100)}f}" for name, mean in sorted(means.items())]
        print(f"{role} ({len(samples)}):", ", ".join(it for it in cells if not it.endswith(" 0.0")))


if __name__ == "__main__":
    main()
