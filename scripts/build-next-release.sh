#!/usr/bin/env bash
# Usage: build-next-release.sh DIRECTORY [CARGO_OPTION...]
# Builds this source with tests/next-release.patch, which adds a format version, into DIRECTORY/target.
set -euo pipefail
source_directory=$(realpath "$(dirname "$0")/..")
rm -rf "$1/source"
mkdir -p "$1/source"
cd "$1/source"
tar -C "$source_directory" --exclude=./target --exclude=./.git -cf - . | tar -xf -
patch --quiet --strip=1 <tests/next-release.patch
cargo build --locked --bin kupari --target-dir ../target "${@:2}"
