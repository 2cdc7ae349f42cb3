#!/usr/bin/env bash
# Runs the app's tests in real browsers against real nodes, after installing what they need.
# Arguments name test files; the default is all. SCREENSHOTS=DIR keeps a picture of every screen.
set -euo pipefail
cd "$(dirname "$0")"

source ../scripts/needs.sh
need "nodejs npm" command -v npm
need chromium command -v "${CHROMIUM:-chromium}"
need firefox-esr command -v "${FIREFOX:-$(command -v firefox-esr || echo firefox)}"
need libnss3-tools command -v certutil
install_missing
# Playwright refuses the Node.js 18 of Debian 12 and Ubuntu 24.04, so npm fetches a later one.
if [ "$(node -p 'parseInt(process.versions.node)')" -lt 20 ]; then
  later=$(cd .. && realpath -m "${CARGO_TARGET_DIR:-target}/node")
  [ -x "$later/node_modules/.bin/node" ] || npm install --silent --prefix "$later" node@20
  PATH=$later/node_modules/.bin:$PATH
fi
[ node_modules/.package-lock.json -nt package-lock.json ] || npm ci --silent

# TIDEWATER_BIN names a folder that already holds the programs.
if [ -z "${TIDEWATER_BIN:-}" ]; then
  cargo build --quiet --workspace --bins
  TIDEWATER_BIN=$(cd .. && cd "${CARGO_TARGET_DIR:-target}/debug" && pwd)
fi
export TIDEWATER_BIN CHROMIUM=${CHROMIUM:-$(command -v chromium)}
export FIREFOX=${FIREFOX:-$(command -v firefox-esr || command -v firefox)}

npx prettier --log-level warn --check .
[ $# -gt 0 ] || set -- tests/*.test.js
exec node --test --test-reporter=spec "$@"
