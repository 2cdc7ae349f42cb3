#!/usr/bin/env bash
# Runs the app's tests in a real browser against real nodes, after installing what they need.
# Arguments name test files; the default is all. SCREENSHOTS=DIR keeps a picture of every screen.
set -euo pipefail
cd "$(dirname "$0")"

missing=()
command -v npm >/dev/null || missing+=(nodejs npm)
command -v chromium >/dev/null || [ -n "${CHROMIUM:-}" ] || missing+=(chromium)
if [ ${#missing[@]} -gt 0 ]; then
  if ! command -v apt-get >/dev/null; then
    echo "Install ${missing[*]} (or set CHROMIUM to a Chrome), and run this again." >&2
    exit 2
  fi
  as_root=$([ "$(id -u)" = 0 ] || echo sudo)
  $as_root apt-get update -qq
  $as_root apt-get install -y -qq "${missing[@]}"
fi
[ node_modules/.package-lock.json -nt package-lock.json ] || npm ci --silent

# TIDEWATER_BIN names a folder that already holds both programs.
if [ -z "${TIDEWATER_BIN:-}" ]; then
  cargo build --quiet --workspace --bins
  TIDEWATER_BIN=$(cd .. && cd "${CARGO_TARGET_DIR:-target}/debug" && pwd)
fi
export TIDEWATER_BIN CHROMIUM=${CHROMIUM:-$(command -v chromium)}

npx prettier --log-level warn --check .
[ $# -gt 0 ] || set -- tests/*.test.js
exec node --test --test-reporter=spec "$@"
