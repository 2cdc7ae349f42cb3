#!/usr/bin/env bash
# Runs the second implementation's tests, in a virtual environment of their own.
set -euo pipefail
cd "$(dirname "$0")/../.."

venv=$(realpath -m "${CARGO_TARGET_DIR:-target}")/second
if ! "$venv/bin/python" -c 'import nacl, pyhpke' 2>/dev/null; then
    python3 -m venv "$venv"
    "$venv/bin/pip" install --quiet 'pyhpke>=0.6,<0.7' 'pynacl>=1.5,<2'
fi
exec "$venv/bin/python" -B -m unittest discover -s outside/second
