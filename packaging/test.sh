#!/usr/bin/env bash
# Builds the packages, and follows one from hand to hand. An arm64 node, under qemu, hands its own
# package to a newcomer, who installs it, chats with an x86-64 node and pairs a phone.
# Everything is installed in a temporary folder.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/needs.sh
need qemu-user command -v qemu-aarch64
need curl command -v curl
need jq command -v jq
need openssl command -v openssl
install_missing
packaging/build.sh

packages=$PWD/out/packages work=$(mktemp -d) pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$work"' EXIT
cd "$work"
export NO_PROXY=127.0.0.1 no_proxy=127.0.0.1 PATH=$PATH:/usr/sbin:/sbin

install_in() {
    mkdir -p "$1/var/lib/dpkg"
    dpkg --root "$work/$1" --log /dev/null --install \
        --force-architecture,not-root,script-chrootless --path-include '*' "$2" >/dev/null
}
start() { "${@:2}" >"$1" </dev/null & pids+=($!); }
eventually() {
    for _ in {1..600}; do eval "$1" >/dev/null 2>&1 && return || sleep 0.2; done
    echo "It never came about that: $1" >&2 && exit 1
}
passed=0
ok() { echo "ok: $1" && passed=$((passed + 1)); }

install_in base "$packages"/*_amd64.deb
install_in giver "$packages"/*_arm64.deb
for root in base giver; do
    headers=$(readelf --program-headers --dynamic $root/usr/bin/tidewater)
    if grep -E 'INTERP|NEEDED' <<<"$headers"; then exit 1; fi
    test -x "$root$(grep -Po '^ExecStart=\K\S+' $root/lib/systemd/system/tidewater.service)"
    test "$(grep -Po '^ExecStart=.* --api 127.0.0.1:\K\d+' $root/lib/systemd/system/tidewater.service)" -lt 1024
    zgrep -q unpair $root/usr/share/man/man1/tidewater.1.gz
    grep -q unpair $root/usr/share/bash-completion/completions/tidewater
done
ok "both packages install a static program, its service, manual and completions"

start share.json qemu-aarch64 giver/usr/bin/tidewater share --address 127.0.0.1 --json
eventually 'test -s share.json'
link=$(jq -r .link share.json)
for name in $(curl -fsS "$link" | grep -Po 'href="\K[^"]+'); do curl -fsSO "$link$name"; done
jq -r .sha256sums share.json | sha256sum --check --quiet
cmp tidewater-aarch64 "$packages/tidewater-arm64"
install_in newcomer ./*_arm64.deb
for part in usr lib var/lib/dpkg/{status,info/tidewater.{postinst,prerm}}; do
    diff -r "giver/$part" "newcomer/$part"
done
ok "the package that a node hands on installs what its own did"

x86=(base/usr/bin/tidewater --data x86)
arm=(qemu-aarch64 newcomer/usr/bin/tidewater --data arm)
flags=(--listen 127.0.0.1:0 --api 127.0.0.1:0 --no-discovery --log warn)
start x86.link "${x86[@]}" node "${flags[@]}"
start arm.link "${arm[@]}" node "${flags[@]}"
eventually 'test -s x86.link -a -s arm.link'
"${x86[@]}" name Base
"${arm[@]}" name Pocket
"${x86[@]}" group create River
"${x86[@]}" group add River "$("${arm[@]}" card)"
eventually '"${arm[@]}" group accept River'
"${x86[@]}" send River "The bridge is out"
eventually '"${arm[@]}" read | grep "The bridge is out"'
"${arm[@]}" group refresh River
"${arm[@]}" send River "Taking the ferry"
eventually '"${x86[@]}" read | grep "Taking the ferry"'
ok "arm64 and x86-64 chat, across a change of keys"

start pair.json "${arm[@]}" pair --address 127.0.0.1:0 --json
eventually 'grep "#pair=" pair.json'
curl -fsS "$(jq -rs '.[0].link' pair.json)tidewater.crt" | openssl x509 -inform der >trusted.pem
link=$(jq -rs '.[1].link' pair.json)
phone() { curl -fsS --cacert trusted.pem -H 'content-type: application/json' "${link%#*}$1" "${@:2}"; }
token=$(phone pair --data "{\"code\": \"${link#*=}\"}" | jq -r .token)
phone v1/events -H "authorization: Bearer $token" | grep "The bridge is out" >/dev/null
ok "a phone is paired with the arm64 node, and reads over TLS"

link=$("${arm[@]}" desk open --plain --address 127.0.0.1:0 --json | jq -r .desk.link)
curl -fsS "${link}program/node_bg.wasm" | cmp - "$target/share/tidewater/phone/node_bg.wasm.gz"
ok "its desk serves the phone's program"

echo "packages: $passed passed, 0 failed"
