#!/usr/bin/env bash
# Runs the repair_benchmark example behind an uplink of 15 Mbit/s with a queue of 1 MiB: without
# repair, with repair in the class of the live messages, and with repair in its own class.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo build --release -p kupari-node --example repair_benchmark
unshare --map-root-user --net bash -eu <<'END'
ip link set lo mtu 1500 up
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:1 htb rate 15mbit
tc qdisc add dev lo parent 1:1 bfifo limit 1mb
tc filter add dev lo parent 1: u32 match ip dst 127.0.0.2 flowid 1:1
for class in none bundles repair; do
  target/release/examples/repair_benchmark "$class"
done
END
