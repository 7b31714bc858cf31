#!/usr/bin/env bash
# Usage: check-scenarios.sh [--build-only | PATTERN...]
# Builds the programs that tests/scenarios needs, and runs the matching cases, by default all.
set -euo pipefail
cd "$(dirname "$0")/.."
target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
export KUPARI_SOURCE=$PWD KUPARI_BINARY=$target_directory/release/kupari
export KUPARI_BYZANTINE_BINARY=$target_directory/debug/kupari-byzantine KUPARI_EXAMPLES=$target_directory/debug/examples
export KUPARI_OLD_BINARY=$target_directory/release-0.1.0/target/debug/kupari
export KUPARI_MAIN_BINARY=$target_directory/release-version-8/target/debug/kupari

# Usage: build_release NAME. Builds the program of fixtures/NAME/source.tar.xz, unless it exists.
build_release() {
  local directory=$target_directory/release-$1
  [[ ! -x $directory/target/debug/kupari ]] || return 0
  mkdir -p "$directory"
  tar -xJf "fixtures/$1/source.tar.xz" -C "$directory"
  (cd "$directory" && cargo build --locked --bin kupari --target-dir target)
}

# Each build ends with a chain of crates that leaves most cores idle.
build_release 0.1.0 &
old_job=$!
build_release version-8 &
previous_job=$!
cargo build --release --locked --bin kupari
wait "$old_job"
wait "$previous_job"
[[ ${1:-} != --build-only ]] || exit 0
cargo test --workspace --locked --no-run --quiet
exec scripts/run_scenarios.py --jobs "$((($(nproc) * 3 + 3) / 4))" "$@"
