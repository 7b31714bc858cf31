#!/usr/bin/env bash
# Builds kupari-VERSION-TARGET.tar.gz and its SHA-256 file in OUTPUT_DIRECTORY, and prints its path.
# The archive has the program, the manual and the service files.
#
# Usage: scripts/build-release.sh OUTPUT_DIRECTORY
set -euo pipefail

mkdir -p "${1:?the first argument must be the output directory}"
output_directory=$(realpath "$1")
cd "$(dirname "$0")/.."

cargo build --release --locked -p kupari
kupari=${CARGO_TARGET_DIR:-target}/release/kupari
name=kupari-$("$kupari" --version | cut -d' ' -f2)-$(rustc --print host-tuple)

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir "$staging_directory/$name"
cp -r ./*.md docs internals journal packaging "$staging_directory/$name"
"$kupari" reference >"$staging_directory/$name/docs/reference.md"
strip --strip-debug -o "$staging_directory/$name/kupari" "$kupari"
tar --create --gzip --sort=name --owner=0 --group=0 --numeric-owner \
    --directory "$staging_directory" --file "$output_directory/$name.tar.gz" "$name"

cd "$output_directory"
sha256sum "$name.tar.gz" >"$name.tar.gz.sha256"
echo "$output_directory/$name.tar.gz"
