#!/usr/bin/env bash
# Starts a fresh devnet in DIRECTORY, runs `kupari soak` on it with the other arguments, and stops
# it. The data, the logs and the results stay. See internals/benchmark.md.
#
# Usage: [MEMBERS=300] [REPLICAS=1] [SETTLEMENT_INTERVAL=1h] scripts/soak.sh DIRECTORY [--absence 2m ...]
set -euo pipefail

directory=${1:?the first argument must be a new directory}
shift
mkdir "$directory"
# Nodes are restarted an hour later, when the original may have been rebuilt.
kupari=$directory/kupari
cp "${KUPARI:-$(dirname "$0")/../target/release/kupari}" "$kupari"

# Settlement intervals start at multiples of their length in Unix time. This prints the shortest
# length of 75 minutes or more that starts one in $1 seconds. The run then has one automatic
# checkpoint near its start, and leaves the following hour to the survivor.
find_settlement_interval() {
    local start_ms=$((($(date +%s) + $1) * 1000)) interval_ms=4500000
    while ((start_ms % interval_ms >= 2000)); do ((++interval_ms)); done
    echo "${interval_ms}ms"
}
interval=${SETTLEMENT_INTERVAL:-$(find_settlement_interval "${CHECKPOINT_DELAY_S:-120}")}

trap '"$kupari" devnet down --directory "$directory"' EXIT
{
    echo "settlement interval: $interval"
    # The cheater's closing window ends just after the survivor's turn, within the run.
    "$kupari" devnet up --directory "$directory" --members "${MEMBERS:-300}" ${REPLICAS:+--replicas "$REPLICAS"} \
        --settlement-interval "$interval" --closing-window 4m
    "$kupari" soak --directory "$directory" "$@"
} 2>&1 | tee "$directory/soak.log"
