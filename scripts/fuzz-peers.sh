#!/usr/bin/env bash
# Fuzzes the peer handlers, the mempool and the contract under the guidance of edge coverage. internals/testing.md has the details.
# Usage: scripts/fuzz-peers.sh [DURATION] [PROCESS_COUNT] [FIRST_SEED]
set -euo pipefail

# Cargo calls this script again as the compiler of each workspace crate.
if [[ ${KUPARI_IS_RUSTC_WRAPPER:-} ]]; then
    if [[ ${CARGO_CRATE_NAME:-} =~ ^kupari_(types|protocol|contract|replication)$ ]]; then
        exec "$@" -Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=3 \
            -Cllvm-args=-sanitizer-coverage-inline-8bit-counters
    fi
    exec "$@"
fi

cd "$(dirname "$0")/.."
duration=${1:-10m} process_count=${2:-4} first_seed=${3:-0}
KUPARI_IS_RUSTC_WRAPPER=1 RUSTC_WORKSPACE_WRAPPER=$PWD/scripts/fuzz-peers.sh CARGO_INCREMENTAL=0 \
    cargo build --profile simulator --target-dir target/fuzz -p kupari-sim --example fuzz_peers

process_ids=() status=0
for ((seed = first_seed; seed < first_seed + process_count; seed++)); do
    target/fuzz/simulator/examples/fuzz_peers --seed "$seed" --duration "$duration" &
    process_ids+=($!)
done
for process_id in "${process_ids[@]}"; do wait "$process_id" || status=1; done
exit "$status"
