#!/usr/bin/env bash
# Shows that the simulator can fail. `./run planted [PATCH...]` runs this.
#
# It plants each bug in turn in a copy of the source, and tries seeds until one fails. The bug counts
# as caught only if that seed passes without it.
set -euo pipefail
cd "$(dirname "$(realpath "$0")")/../.."

jobs=${FERRY_JOBS:-$(nproc)}
most_seeds=2000  # The rarest of the bugs show in about one seed of 200.
batch=$((jobs < 8 ? 16 : 2 * jobs))
copy=$PWD/build/planted
(($# > 0)) || set -- tests/planted/*.patch

in_copy() {
  (cd "$copy" && CCACHE_BASEDIR=$copy "$@")
}

build_simulator() {
  in_copy cmake --build build --parallel "$jobs" --target ferry_simulator_program >/dev/null
}

# is_caught PATCH
is_caught() {
  local options first report seed
  read -ra options <<<"$(sed -n 's/^Options: //p' "$1")"
  for ((first = 1; first <= most_seeds; first += batch)); do
    report=$("$copy/build/ferry_simulator" --seed "$first" --seeds "$batch" --jobs "$jobs" "${options[@]}" 2>&1) &&
      continue
    grep -m 1 '^seed [0-9]*:' <<<"$report" | cut -c 1-200
    seed=$(sed -n 's/^seed \([0-9]*\):.*/\1/p' <<<"$report" | head -n 1)
    "$copy/sound_simulator" --seed "$seed" "${options[@]}" >/dev/null && return
    echo "That seed fails without the bug too."
    break
  done
  return 1
}

rm -rf "$copy"
mkdir -p "$copy"
trap 'rm -rf "$copy"' EXIT
git ls-files -z --cached --others --exclude-standard | xargs -0 cp --parents --target-directory "$copy"
in_copy git init --quiet
in_copy cmake --preset release -DFERRY_TESTS=OFF -DCMAKE_COMPILE_WARNING_AS_ERROR="${FERRY_STRICT:-OFF}" >/dev/null
build_simulator
cp "$copy/build/ferry_simulator" "$copy/sound_simulator"

missed=()
for patch; do
  printf '\n%s: %s\n' "$patch" "$(head -n 1 "$patch")"
  in_copy git apply <"$patch"
  build_simulator
  is_caught "$patch" || missed+=("$patch")
  in_copy git apply --reverse <"$patch"
done
printf '\n%d of %d planted bugs were caught.\n' $(($# - ${#missed[@]})) $#
((${#missed[@]} == 0)) || { printf 'NOT CAUGHT: %s\n' "${missed[@]}" && exit 1; }
