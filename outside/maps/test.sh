#!/usr/bin/env bash
# Reads a node's maps with programs that others wrote.
set -euo pipefail
cd "$(dirname "$0")"
source ../../scripts/needs.sh

install_python_packages maps fastkml==1.4.0 gpxpy==1.6.2 pytak==7.6.1 cryptography==51.0.1
TIDEWATER_BIN=${TIDEWATER_BIN:-$target/debug} exec "$target/maps/bin/python" -B -m unittest test_readers
