#!/usr/bin/env bash
# Usage: explore.sh BUILD_FOLDER SECONDS
# Runs every fuzzer for that long, FERRY_JOBS at once. Each keeps what it has learned, its log and
# any input that it failed on in BUILD_FOLDER/fuzzing/NAME, and goes on from there the next time.
set -euo pipefail
cd "$1"
export SECONDS_EACH=$2 UBSAN_OPTIONS=print_stacktrace=1

explore() {
  local folder=fuzzing/${1%_fuzzer} failed=0
  mkdir -p "$folder/corpus"
  nice "./$1" "$folder/corpus" -max_total_time="$SECONDS_EACH" -timeout=60 \
    -artifact_prefix="$folder/" >"$folder/log" 2>&1 || failed=1
  grep '^#[0-9]' "$folder/log" | tail -1 |
    awk -v name="$1" '{ printf "%-16s %10s inputs, %6s edges\n", name, substr($1, 2), $4 }'
  if ((failed)); then echo "$1 FAILED: see $PWD/$folder/log"; fi
  return "$failed"
}

export -f explore
printf '%s\n' *_fuzzer | xargs -P "${FERRY_JOBS:-1}" -I {} bash -c 'explore {}'
