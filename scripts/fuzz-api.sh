#!/usr/bin/env bash
# Fuzzes a real node's HTTP API from its OpenAPI document, with Schemathesis.
# It fails on a 5xx, on bad input that is accepted, on an answer that the document does not describe,
# and if the node dies.
#
#     scripts/fuzz-api.sh [EXAMPLES_PER_ROUTE]
set -euo pipefail
cd "$(dirname "$0")/.."

examples=${1:-50}
source scripts/needs.sh
install_python_packages schemathesis 'schemathesis>=4,<5'
venv=$target/schemathesis

# TIDEWATER_BIN names a folder that already holds the programs.
[ -n "${TIDEWATER_BIN:-}" ] || cargo build --quiet --workspace --bins
tidewater=$(realpath "${TIDEWATER_BIN:-$target/debug}")/tidewater

work=$(mktemp -d)
pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$work"' EXIT
cd "$work"

for name in node peer; do
    "$tidewater" node --data $name --listen 127.0.0.1:0 --api 127.0.0.1:0 --no-discovery \
        --log warn >/dev/null &
    pids+=($!)
    until [ -e $name/api.json ]; do
        kill -0 $!
        sleep 0.1
    done
done

field() { python3 -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[1]])' "$1"; }
"$tidewater" openapi >openapi.json

fuzz() {
    # The event stream never ends, so it can't be fuzzed this way; /v1/events reads the same query.
    NO_PROXY=127.0.0.1 "$venv/bin/schemathesis" run openapi.json \
        --url "$(field url <node/api.json)" \
        --header "Authorization: Bearer $(field token <node/api.json)" \
        --checks not_a_server_error,status_code_conformance,content_type_conformance \
        --checks response_schema_conformance,ignored_auth,unsupported_method,negative_data_rejection \
        --max-examples "$examples" --exclude-path /v1/events/stream "$@"
    "$tidewater" status --data node >/dev/null
}

echo "With made-up IDs:"
fuzz

echo "With the IDs of a real group, member and message, so that requests get past the look-up:"
group=$("$tidewater" group create Fuzz --data node)
"$tidewater" group add "$group" "$("$tidewater" card --data peer)" --data node
cat >schemathesis.toml <<TOML
[parameters]
"path.group" = "$group"
"path.person" = "$("$tidewater" status --json --data peer | field id)"
"path.id" = "$("$tidewater" send "$group" hello --data node)"
TOML
# After leaving, every later request would get the same refusal.
fuzz --exclude-path '/v1/groups/{group}/leave'
