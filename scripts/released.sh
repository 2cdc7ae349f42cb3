#!/usr/bin/env bash
# Prints the path of the last release's program, for the test of an upgrade in place. It is built from
# the git history, once. TIDEWATER_RELEASED names one that is ready.
set -euo pipefail
[ -z "${TIDEWATER_RELEASED:-}" ] || { realpath -e "$TIDEWATER_RELEASED" && exit; }
cd "$(dirname "$0")/.."

commit=eba72e7f
cache=$(realpath -m "${CARGO_TARGET_DIR:-target}/released")
program=$cache/tidewater-$commit
mkdir -p "$cache"
exec 9>"$cache/lock" && flock 9

if [ ! -x "$program" ]; then
    git cat-file -e "$commit" ||
        { echo "Run 'git fetch --unshallow', or set TIDEWATER_RELEASED to release 0.1.0's program." >&2 && exit 1; }
    rm -rf "$cache/source" && mkdir "$cache/source"
    git archive "$commit" | tar -x -C "$cache/source"
    # Unoptimised is quickest to build, and the test's groups are small.
    (cd "$cache/source" && CARGO_INCREMENTAL=0 cargo build --quiet --locked -p tidewater --bin tidewater \
        --target-dir target --config profile.dev.opt-level=0 --config profile.dev.debug=false \
        --config 'profile.dev.package."*".opt-level=0')
    mv "$cache/source/target/debug/tidewater" "$program"
    rm -rf "$cache/source"
fi
echo "$program"
