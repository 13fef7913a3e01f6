#!/usr/bin/env bash
# Shows that the simulator can fail. Plants each bug in turn in this working tree, which must have
# been configured in build/, runs the seeds, and takes the bug out again.
#   tests/planted/simulate.sh [SEEDS [PATCH...]]
set -euo pipefail
cd "$(dirname "$(realpath "$0")")/../.."

seeds=${1:-300}
patches=("${@:2}")
[[ ${#patches[@]} -gt 0 ]] || patches=(tests/planted/*.patch)
jobs=${FERRY_JOBS:-$(nproc)}

is_caught() (
  git apply "$1" || exit 2
  trap 'git apply --reverse "$1"' EXIT
  cmake --build build --parallel "$jobs" --target ferry_simulator_program >/dev/null || exit 2
  read -ra options <<<"$(sed -n 's/^Options: //p' "$1")"
  report=$(build/ferry_simulator --seeds "$seeds" --jobs "$jobs" "${options[@]}") && exit 1
  grep -m 1 '^seed' <<<"$report"
  tail -n 1 <<<"$report"
)

status=0
for patch in "${patches[@]}"; do
  printf '\n%s: %s\n' "$patch" "$(head -n 1 "$patch")"
  is_caught "$patch" || { echo "NOT CAUGHT"; status=1; }
done
cmake --build build --parallel "$jobs" --target ferry_simulator_program >/dev/null
exit $status
