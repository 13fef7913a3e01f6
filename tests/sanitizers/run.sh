#!/usr/bin/env bash
# Usage: run.sh BUILD_FOLDER [CTEST_ARG...]
# Runs the tests of a build with sanitizers. A farm carries on when one of its nodes stops with a
# report, so reports go to files, and any file fails the run.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
reports=$(realpath "$1")/reports
rm -rf "$reports"
mkdir "$reports"

export ASAN_OPTIONS=log_path=$reports/address
export UBSAN_OPTIONS=log_path=$reports/undefined:print_stacktrace=1
export TSAN_OPTIONS=log_path=$reports/thread:suppressions=$here/races.suppressions
export FERRY_SANITIZED=1
export FERRY_WHEELS=${FERRY_WHEELS:-$(realpath -m "$here/../../build/wheels")}
unfit=$(grep -v '^#\|^$' "$here/unfit_tests.txt" | paste -sd '|')

failed=0
ctest --parallel "${FERRY_JOBS:-1}" --output-on-failure --no-tests=error --timeout 3600 \
  -E "$unfit" --test-dir "$@" || failed=1
if grep -rh '' "$reports"; then failed=1; fi
exit "$failed"
