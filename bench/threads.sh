#!/usr/bin/env bash
# Times the same cores as workers of different numbers of threads. For each, it prints the seconds
# of two warm frames, and the share of its time for which the first worker's loop was running.
#   bench/threads.sh CORES THREADS...
set -euo pipefail
ferry=$(dirname "$(realpath "$0")")/../build/ferry
work=$(mktemp -d)
trap '"$ferry" farm down --dir "$work/farm" >/dev/null 2>&1; rm -rf "$work"' EXIT
export FERRY_FARM=$work/farm/farm.json

render() {
  "$ferry" submit harbor --shot aerial --resolution 960x540 --spp 32 --seed "$1" \
    -o "$work/frame.exr" --stats "$work/stats.json" >/dev/null 2>&1
  python3 -c "import json; print('%.2f' % json.load(open('$work/stats.json'))['wall_s'], end=' ')"
}
loop_nanoseconds() { cut -d ' ' -f 1 "/proc/$worker/task/$worker/schedstat"; }

for threads in "${@:2}"; do
  "$ferry" farm up --dir "$work/farm" --workers $(($1 / threads)) --worker-threads "$threads" \
    --worker-memory $((512 * threads))MB --replicas 10% --secure --no-cgroup >/dev/null 2>&1
  "$ferry" generate harbor harbor --size 400MB >/dev/null 2>&1
  worker=$(python3 -c "import json; print(next(node['pid'] for node in
    json.load(open('$FERRY_FARM'))['processes'] if 'worker' in node['name']))")
  render 1 >/dev/null
  loop=$(loop_nanoseconds) start=$(date +%s%N)
  echo -n "$threads threads: $(render 2)$(render 3)s, "
  echo "loop $((100 * ($(loop_nanoseconds) - loop) / ($(date +%s%N) - start)))%"
  "$ferry" farm down --dir "$work/farm" >/dev/null 2>&1
  rm -rf "$work/farm"
done
