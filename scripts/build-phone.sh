#!/usr/bin/env bash
# Builds the node that runs in a phone's browser, after installing what that needs. It goes to
# target/share/tidewater/phone, where the programs in target/debug and target/release look for it.
#
#     scripts/build-phone.sh          builds it
#     scripts/build-phone.sh lint     runs Clippy on it, which sees none of it in a native build
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/needs.sh

# in_browser COMMAND ARGUMENT...: runs Cargo for that target, in a folder of its own, so that native builds go on meanwhile.
in_browser() (
    install_phone_tools
    export SQLITE_WASM_RS_FLAGS="-USQLITE_ENABLE_FTS5 -USQLITE_ENABLE_RTREE -USQLITE_ENABLE_SESSION"
    cargo "$1" --locked --package tidewater-browser --profile phone \
        --target wasm32-unknown-unknown --target-dir "$target/phone/build" "${@:2}"
)

install_build_tools
if [ "${1:-}" = lint ]; then
    in_browser clippy --no-deps -- -D warnings
    exit
fi
install_wasm_bindgen &
in_browser build
wait $!

built=$target/phone/build/wasm32-unknown-unknown/phone/tidewater_browser.wasm
out=$target/share/tidewater/phone
[ ! "$out/node_bg.wasm.gz" -nt "$built" ] || exit 0
"$target/phone/tools/bin/wasm-bindgen" --target web --no-typescript --remove-name-section --out-name node --out-dir "$out" "$built"
gzip --force --no-name "$out"/{node.js,node_bg.wasm}
