#!/usr/bin/env bash
# Prints the path of an earlier release's program, for the tests of upgrades. It is built from the git
# history, once.
#
#     scripts/released.sh 0.1.0|0.2.0|0.3.0|0.4.0
set -euo pipefail
cd "$(dirname "$0")/.."

declare -A commits=([0.1.0]=eba72e7f [0.2.0]=eaf4b825 [0.3.0]=6abe8525 [0.4.0]=2a51115f)
commit=${commits[${1:?name a release}]:?there is no such release}
cache=$(realpath -m "${CARGO_TARGET_DIR:-target}/released")
program=$cache/tidewater-$commit source=$cache/source-$commit
mkdir -p "$cache"
exec 9>"$cache/lock-$commit" && flock 9

if [ ! -x "$program" ]; then
    git cat-file -e "$commit" ||
        { echo "Run 'git fetch --unshallow', or put release $1's program at $program." >&2 && exit 1; }
    rm -rf "$source" && mkdir "$source"
    git archive "$commit" | tar -x -C "$source"
    # Unoptimised is quickest to build, and the tests' groups are small.
    (cd "$source" && CARGO_INCREMENTAL=0 cargo build --quiet --locked -p tidewater --bin tidewater \
        --target-dir target --config profile.dev.opt-level=0 --config profile.dev.debug=false \
        --config 'profile.dev.package."*".opt-level=0')
    mv "$source/target/debug/tidewater" "$program"
    rm -rf "$source"
fi
echo "$program"
