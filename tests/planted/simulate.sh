#!/usr/bin/env bash
# Shows that the simulator can fail. `./run planted [PATCH...]` runs this.
#
# It plants each bug in a copy of the source, and tries seeds until one fails. The bug counts as
# caught only if that seed passes without it. A patch rebuilds only a unit or two, so several copies
# work side by side.
set -euo pipefail
cd "$(dirname "$(realpath "$0")")/../.."

all_jobs=${FERRY_JOBS:-$(nproc)}
jobs=$((all_jobs < 4 ? all_jobs : 4))  # Of one copy.
batch=$((2 * jobs))
most_seeds=2000  # The rarest of the bugs show in about one seed of 200.
work=$PWD/build/planted
(($# > 0)) || set -- tests/planted/*.patch
copies=$((all_jobs / jobs < $# ? all_jobs / jobs : $#))

in_copy() {
  (cd "$copy" && CCACHE_BASEDIR=$copy "$@")
}

# build_simulator JOBS
build_simulator() {
  in_copy cmake --build build --parallel "$1" --target ferry_simulator_program >/dev/null
}

# make_copy NUMBER
make_copy() {
  copy=$work/copy-$1
  mkdir -p "$copy"
  git ls-files -z --cached --others --exclude-standard | xargs -0 cp --parents --target-directory "$copy"
  in_copy git init --quiet
  in_copy cmake --preset release -DFERRY_TESTS=OFF -DCMAKE_COMPILE_WARNING_AS_ERROR="${FERRY_STRICT:-OFF}" >/dev/null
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
    "$work/sound_simulator" --seed "$seed" "${options[@]}" >/dev/null && return
    echo "That seed fails without the bug too."
    break
  done
  return 1
}

# plant_the_unclaimed PATCH...: a patch's folder is its claim, and has its report and its verdict.
plant_the_unclaimed() {
  local patch claim
  for patch; do
    claim=$work/$(basename "$patch")
    mkdir "$claim" 2>/dev/null || continue
    in_copy git apply <"$patch"
    build_simulator "$jobs"
    if is_caught "$patch" >"$claim/report"; then touch "$claim/caught"; fi
    in_copy git apply --reverse <"$patch"
  done
}

rm -rf "$work"
trap 'rm -rf "$work"' EXIT
make_copy 1
build_simulator "$all_jobs"
cp "$copy/build/ferry_simulator" "$work/sound_simulator"
plant_the_unclaimed "$@" &
for ((number = 2; number <= copies; number++)); do
  (
    make_copy "$number"
    plant_the_unclaimed "$@"
  ) &
done
wait

missed=()
for patch; do
  claim=$work/$(basename "$patch")
  printf '\n%s: %s\n' "$patch" "$(head -n 1 "$patch")"
  cat "$claim/report" || true
  [[ -e $claim/caught ]] || missed+=("$patch")
done
printf '\n%d of %d planted bugs were caught.\n' $(($# - ${#missed[@]})) $#
((${#missed[@]} == 0)) || { printf 'NOT CAUGHT: %s\n' "${missed[@]}" && exit 1; }
