#!/usr/bin/env bash
# Tests packaging/prometheus/alerts.yml, and parses the dashboard's queries. Uses promtool from PATH, or else from Debian's package.
set -euo pipefail
test_file=$(realpath "$(dirname "$0")/alerts.test.yml")
dashboard=$(realpath "$(dirname "$0")/../packaging/grafana/dashboard.json")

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
python3 - "$dashboard" <<'PYTHON' | promtool check rules /dev/stdin
import json, sys
panels = json.load(open(sys.argv[1]))["panels"]
queries = [target["expr"].replace("$__rate_interval", "1m") for panel in panels for target in panel.get("targets", [])]
rules = [{"record": f"query_{index}", "expr": query} for index, query in enumerate(queries)]
print(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
PYTHON
