#!/usr/bin/env bash
# Builds Tidewater, after installing what that needs, and starts the demo's mesh of real nodes.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/needs.sh

install_build_tools
install_phone_packages
scripts/build-phone.sh &
cargo build --locked --release
wait $! || echo "The phone's program could not be built." >&2
exec "${CARGO_TARGET_DIR:-target}/release/tidewater-drill" demo "$@"
