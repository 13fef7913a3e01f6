#!/usr/bin/env bash
# Counts the lines of C++ and the tuning constants in the two roles, at each commit that is named,
# or else in the working tree. A tuning constant is a `constexpr` number or duration.
set -euo pipefail
cd "$(dirname "$0")/.."

constant='constexpr +(auto|double|float|Duration|size_t|u?int[0-9]*(_t)?) +k[A-Z][A-Za-z0-9]* *[={]'

# count PATTERN ROLE [COMMIT]
count() {
  git grep -E -c "$1" "${@:3}" -- "src/$2/*.h" "src/$2/*.cpp" | awk -F: '{ n += $NF } END { print n }'
}

for commit in "${@:-}"; do
  for role in worker coordinator; do
    printf '%-10s %-12s %6d lines %4d constants\n' "${commit:-here}" "$role" \
      "$(count '' "$role" ${commit:+"$commit"})" "$(count "$constant" "$role" ${commit:+"$commit"})"
  done
done
