#!/usr/bin/env bash
# Lints the Python and the JavaScript, and checks the types of what is not a test.
# ruff.toml and web/eslint.config.js list the older files, which are left out.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/needs.sh

install_python_packages linters ruff==0.17.9 mypy==2.5.0
install_web_packages
PATH=$target/linters/bin:$root/web/node_modules/.bin:$PATH

status=0
ruff check --quiet || status=1
# One at a time, since each script imports from its own folder, and two folders may use one name.
while read -r file; do
    file=${file#"$root/"}
    [[ /$file =~ /tests/|/test_[^/]*$|/selftest\.py$ ]] || mypy --no-error-summary "$file" || status=1
done < <(ruff check --show-files 2>/dev/null | grep '\.py$')

cd web
prettier --log-level warn --check . || status=1
eslint --max-warnings 0 || status=1
tsc || status=1
exit $status
