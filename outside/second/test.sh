#!/usr/bin/env bash
# Runs the second implementation's tests, in a virtual environment of their own.
set -euo pipefail
cd "$(dirname "$0")/../.."

source scripts/needs.sh
install_python_packages second 'pyhpke>=0.6,<0.7' 'pynacl>=1.5,<2'
exec "$target/second/bin/python" -B -m unittest discover -s outside/second
