#!/usr/bin/env bash
# Runs the Rust tests on the network layer that is behind the feature `next-mesh`, and holds them to
# scripts/next-mesh-red.txt. It fails if a test is red that is not listed there, or green that is.
#
#     scripts/next-mesh.sh                     all that the network has a part in
#     scripts/next-mesh.sh 'test(bridges::)'   those of them that a nextest filter chooses
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/needs.sh

list=scripts/next-mesh-red.txt
apart='package(tidewater-store) | package(tidewater-verdict) | binary(model) | test(/^(ledger|epochs)::tests::/)'
log=$(mktemp)
trap 'rm -f "$log"' EXIT

# The libraries are shared with the usual build, but the programs go elsewhere.
export CARGO_BUILD_BUILD_DIR=$target CARGO_TARGET_DIR=$target/next-mesh
status=0
cargo nextest run --locked --workspace --features next-mesh --color never --status-level pass --final-status-level none \
    -E "(${1:-all()}) & not ($apart)" 2>&1 | tee "$log" || status=$?
# 100 says that tests have failed. Anything else is a failure to build or to run them.
[ $status = 0 ] || [ $status = 100 ] || exit $status

# A result's line ends in the test's program and its name.
named() { sed -nE "s/^ *($1) \[ *[0-9.]+s\] +(\([^)]*\) +)?//p" "$log" | sort -u; }
listed() { sed -E 's/ *#.*//; /^$/d' $list | sort -u; }
broken=$(comm -23 <(named 'FAIL|TIMEOUT|ABORT|SIG[A-Z]+') <(listed))
mended=$(comm -12 <(named 'PASS|LEAK') <(listed))

[ -z "$broken" ] || printf '\nRed, and not listed. Mend them, since the list may only shrink:\n%s\n' "$broken"
[ -z "$mended" ] || printf '\nGreen now. Take them off %s:\n%s\n' $list "$mended"
[ -z "$broken$mended" ]
