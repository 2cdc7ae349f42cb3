#!/usr/bin/env bash
# Prints a hash of each simulated history: the kept regressions, and some seeds of the swarm.
# A refactor leaves them all as they were, so compare the output of two drills:
#
#     diff <(scripts/histories.sh OLD_DRILL) <(scripts/histories.sh NEW_DRILL)
#
# A second argument is the number of seeds, which is 100 by default.
set -euo pipefail
drill=$(realpath "${1:?name a tidewater-drill}") seeds=${2:-100}
cd "$(dirname "$0")/.."
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT

# hash_history SCENARIO: a run that breaks a promise has a history too.
hash_history() {
    local out=${1%.toml}
    RAYON_NUM_THREADS=1 "$drill" "$1" --simulated --out "$out" &>/dev/null || [ $? = 1 ] || return
    echo "${out##*/} $(cat "$out"/history.jsonl* | sha256sum | cut -c-32)"
    rm -r "$out"
}
export -f hash_history
export drill

cp scenarios/regressions/*.toml "$folder"
for seed in $(seq "$seeds"); do "$drill" draw "$seed" >"$folder/swarm-seed-$seed.toml"; done
# shellcheck disable=SC2016
printf '%s\0' "$folder"/*.toml | xargs --null --max-procs "$(nproc)" --max-args 1 bash -c 'hash_history "$1"' - | sort
