#!/usr/bin/env bash
# Lints and type-checks the web console, and tests it in Chromium and Firefox against temporary devnets.
# The same browser tests the event stream behind the proxies of packaging/.
# Usage: scripts/check-console.sh KUPARI_EXECUTABLE
# Requires Node.js 20 or later. Uses apt-get if a program is not on PATH. $CHROMIUM and $FIREFOX may name the browsers.
set -euo pipefail
KUPARI=$(realpath "$1")
export KUPARI
cd "$(dirname "$0")/../console"

packages=()
command -v "${CHROMIUM:-chromium}" >/dev/null || packages+=(chromium)
command -v "${FIREFOX:-firefox-esr}" >/dev/null || packages+=(firefox-esr)
for program in haproxy nginx openssl; do
  command -v "$program" >/dev/null || packages+=("$program")
done
if ((${#packages[@]} > 0)); then
  apt-get update -qq
  apt-get install -y -qq --no-install-recommends "${packages[@]}" >/dev/null
fi
npm ci --ignore-scripts --no-audit --no-fund
npm run lint
npm test
