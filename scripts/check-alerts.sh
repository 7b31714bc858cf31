#!/usr/bin/env bash
# Tests packaging/prometheus/alerts.yml. Uses promtool from PATH, or else from Debian's package.
set -euo pipefail
test_file=$(realpath "$(dirname "$0")/alerts.test.yml")

if ! command -v promtool >/dev/null; then
  # Installing the package would start a Prometheus server.
  directory=$(mktemp -d)
  trap 'rm -r "$directory"' EXIT
  cd "$directory"
  apt-get update -qq
  apt-get download -qq prometheus
  dpkg --extract prometheus_*.deb .
  PATH=$directory/usr/bin:$PATH
fi
promtool test rules "$test_file"
