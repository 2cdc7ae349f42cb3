#!/usr/bin/env bash
# Builds the network layer that is behind the core's feature `old-mesh`, and plays two scenarios on it.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/needs.sh

# The libraries are shared with the usual build, but the drill goes elsewhere, since tests may be running the usual one.
export CARGO_BUILD_BUILD_DIR=$target CARGO_TARGET_DIR=$target/old-mesh
cargo build --locked --workspace --features old-mesh --bin tidewater-drill

out=$(mktemp -d)
trap 'rm -rf "$out"' EXIT
for scenario in scenarios/smoke.toml crates/tidewater-drill/tests/every-event.toml; do
    "$CARGO_TARGET_DIR/debug/tidewater-drill" "$scenario" --simulated --out "$out/$(basename "$scenario")"
done
