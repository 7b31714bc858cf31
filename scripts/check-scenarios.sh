#!/usr/bin/env bash
# Usage: check-scenarios.sh [--build-only | PATTERN...]
# Builds the programs that tests/scenarios needs, and runs the matching cases, by default all.
set -euo pipefail
cd "$(dirname "$0")/.."
target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
old_directory=$target_directory/release-0.1.0
export KUPARI_SOURCE=$PWD KUPARI_BINARY=$target_directory/release/kupari
export KUPARI_BYZANTINE_BINARY=$target_directory/debug/kupari-byzantine
export KUPARI_EXAMPLES=$target_directory/debug/examples KUPARI_OLD_BINARY=$old_directory/target/debug/kupari
next_directory=$target_directory/next-release
export KUPARI_NEXT_BINARY=$next_directory/target/debug/kupari

cargo build --release --locked --bin kupari
if [[ ! -x $KUPARI_OLD_BINARY ]]; then
  mkdir -p "$old_directory"
  tar -xJf fixtures/0.1.0/source.tar.xz -C "$old_directory"
  (cd "$old_directory" && cargo build --locked --bin kupari --target-dir target)
fi
scripts/build-next-release.sh "$next_directory"
[[ ${1:-} != --build-only ]] || exit 0
cargo test --workspace --locked --no-run --quiet
exec scripts/run_scenarios.py --jobs "$((($(nproc) * 3 + 3) / 4))" "$@"
