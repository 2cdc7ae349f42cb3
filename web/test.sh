#!/usr/bin/env bash
# Runs the app's tests in real browsers against real nodes, after installing what they need.
# Arguments name test files; the default is all. SCREENSHOTS=DIR keeps a picture of every screen.
# FILES_AT_ONCE bounds how many run together. With NODES=browser, each node that a test casts runs inside a browser.
# DELAY_MS=300 holds back a page's answers at random, which brings out races.
set -euo pipefail
cd "$(dirname "$0")"

source ../scripts/needs.sh
install_browsers

# TIDEWATER_BIN names a folder that already holds the programs.
if [ -z "${TIDEWATER_BIN:-}" ]; then
  cargo build --quiet --workspace --bins
  ../scripts/build-phone.sh
  TIDEWATER_BIN=$(cd .. && cd "${CARGO_TARGET_DIR:-target}/debug" && pwd)
fi
export TIDEWATER_BIN CHROMIUM=${CHROMIUM:-$(command -v chromium)}
export FIREFOX=${FIREFOX:-$(command -v firefox-esr || command -v firefox)}

if [ $# = 0 ] && [ "${NODES:-}" = browser ]; then
  mapfile -t files < <(grep -l 'cast(' tests/*.test.js)
  set -- "${files[@]}"
fi
[ $# -gt 0 ] || set -- tests/*.test.js
exec node --test --test-reporter=spec ${FILES_AT_ONCE:+--test-concurrency="$FILES_AT_ONCE"} "$@"
