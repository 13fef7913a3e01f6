#!/usr/bin/env bash
#SBATCH --job-name=ferry --ntasks-per-node=1 --no-kill
#
# A farm for the length of a Slurm job:
#
#   sbatch --nodes=16 --cpus-per-task=8 --mem=16G --time=4:00:00 slurm-farm.sh DIR [COMMAND...]
#
# DIR is a folder that every node sees. DIR/farm.json appears once the farm is ready, and the logs
# are in DIR/logs. With a COMMAND, the job runs it with FERRY_FARM set and ends as it does; without
# one, the farm serves until the job is cancelled. Its scenes and images end with it.
#
#   FERRY          the program, at the same path on every node (default: ferry, on PATH)
#   FERRY_SCRATCH  a folder on each node's own disk (default: /var/tmp)
#   FERRY_CONFIG   a config file with any further settings
#
# Every node has a worker, and the first three an etcd member. The second and third have a
# coordinator. A process that dies is started again, and the farm does without a lost task or node.
set -euo pipefail

readonly ferry=${FERRY:-ferry}
readonly scratch=${FERRY_SCRATCH:-/var/tmp}/ferry-${SLURM_JOB_ID:?run this with sbatch}
readonly end_mark=logs/ended-$SLURM_JOB_ID
readonly mem=${SLURM_MEM_PER_NODE:?give sbatch --mem}
readonly control_megabytes=256  # Kept from the worker, for each etcd member or coordinator.
readonly port=$((20000 + SLURM_JOB_ID % 500 * 20))  # Jobs may share a node.
mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")

# With fewer than three nodes, some have several of a role.
host_of() { echo "${hosts[$1 % ${#hosts[@]}]}"; }

# A node's name may be any word. Slurm itself connects to its NodeAddr.
address_of() {
  local description
  description=$(scontrol show node "$1") || return
  if [[ $description =~ NodeAddr=([^[:space:]]+) ]]; then echo "${BASH_REMATCH[1]}"; else echo "$1"; fi
}

find_roles() {
  for i in 0 1 2; do
    addresses[i]=$(address_of "$(host_of $i)")
    members+=${members:+,}etcd-$i=${addresses[i]}:$((port + i)):$((port + 3 + i))
    etcd_urls+=${etcd_urls:+,}https://${addresses[i]}:$((port + 3 + i))
  done
  for i in 1 2; do
    coordinators+=${coordinators:+,}${addresses[i]}:$((port + 6 + i))
    urls+=${urls:+,}https://${addresses[i]}:$((port + 9 + i))
  done
}

# supervise ROLE NAME OPTION...: each process dies with its parent, so a task leaves none behind.
supervise() {
  setpriv --pdeathsig KILL sh -c 'while :; do setpriv --pdeathsig KILL "$@"; sleep 1; done' sh \
    "$ferry" "$1" --name "$2" "${@:3}" --secrets "$dir/secrets" \
    ${FERRY_CONFIG:+--config "$FERRY_CONFIG"} >>"$dir/logs/$1-${2#"$1"-}.log" 2>&1 &
}

# One on each node.
run_task() {
  local host=$SLURMD_NODENAME megabytes=$((mem - 32)) address
  address=$(address_of "$host")
  find_roles
  mkdir -m 700 "$scratch"
  for i in 0 1 2; do
    [[ $(host_of $i) == "$host" ]] || continue
    local member=(--data-dir "$scratch/etcd-$i" --members "$members")
    "$ferry" etcd --name "etcd-$i" "${member[@]}" --secrets "$dir/secrets" --init
    supervise etcd "etcd-$i" "${member[@]}"
    megabytes=$((megabytes - control_megabytes))
    ((i > 0)) || continue
    supervise coordinator "coordinator-$i" --advertise "$address" --etcd "$etcd_urls" \
      --listen "0.0.0.0:$((port + 6 + i))" --http "0.0.0.0:$((port + 9 + i))" \
      --rotate-logs "$dir/logs"
    megabytes=$((megabytes - control_megabytes))
  done
  supervise worker "$host" --advertise "$address" --domain "$host" --coordinators "$coordinators" \
    --listen "0.0.0.0:$((port + 12))" --data-dir "$scratch/worker" \
    --memory "${megabytes}MB" --threads "${SLURM_CPUS_PER_TASK:-$SLURM_CPUS_ON_NODE}"
  wait
}

# Beside each task, since that may be lost, and a cancelled job can start nothing more. It waits
# to be told of the end, because a shared folder that fails for a moment looks like an empty one.
run_sweeper() {
  local is_cancelled=false
  trap 'is_cancelled=true' TERM
  until $is_cancelled || [[ -e $dir/$end_mark ]]; do sleep 1 || true; done
  trap '' TERM
  for _ in {1..10}; do
    rm -rf "$scratch" && sleep 0.5 && [[ ! -e $scratch ]] && return
  done
}

# A scene is dealt out to the workers that are there, so it is worth waiting a while for all.
await_farm() {
  local deadline=$((SECONDS + 120))
  until [[ $("$ferry" status --farm "$1" --patience 5 2>&1) == *" ${#hosts[@]} of "* ]]; do
    ((SECONDS < deadline)) || break
    sleep 1
  done
  # The doctor also fails a farm that works, but can spare nothing more.
  "$ferry" doctor farm --farm "$1" || [[ $("$ferry" status --farm "$1" --patience 5 --json) =~ \"up\":\ *true ]]
}

take_down() {
  trap '' TERM
  kill -TERM "$tasks" 2>/dev/null || true
  rm -rf "$dir/farm.json" "$dir/secrets"
  touch "$dir/$end_mark"
  wait
}

on_every_node() {
  exec srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --ntasks-per-node=1 \
    ${SLURM_CPUS_PER_TASK:+--cpus-per-task="$SLURM_CPUS_PER_TASK"} "$dir/slurm-farm.sh" "$1" "$dir"
}

refuse() {
  echo "slurm-farm.sh: $1" >&2
  exit 2
}

run_job() {
  local least=$((128 + control_megabytes * (${#hosts[@]} == 1 ? 5 : ${#hosts[@]} == 2 ? 3 : 2)))
  ((mem >= least)) || refuse "--mem: on ${#hosts[@]} node(s) a farm needs at least ${least}M"
  [[ ! -e $dir/secrets ]] || refuse "$dir has another farm; if that has ended, remove $dir/secrets"
  [[ ! -e $dir/farm.json ]] || refuse "$dir has another farm, whose file is $dir/farm.json"
  find_roles
  mkdir -p "$dir/logs"
  rm -f "$dir/$end_mark"  # A requeued job keeps its number.
  "$ferry" secrets "$dir/secrets" --hosts "${addresses[0]},${addresses[1]},${addresses[2]}" >/dev/null
  "$ferry" token issue "$SLURM_JOB_USER" --role operator --secrets "$dir/secrets" --farm "$urls" \
    -o "$dir/secrets/farm.json" >/dev/null
  install "$0" "$dir/slurm-farm.sh"  # Slurm has this copy on one node only.
  on_every_node --sweeper &
  on_every_node --task &
  tasks=$!
  trap take_down EXIT
  await_farm "$dir/secrets/farm.json"
  mv "$dir/secrets/farm.json" "$dir/farm.json"
  if (($# > 0)); then FERRY_FARM=$dir/farm.json "$@"; else wait "$tasks"; fi
}

case ${1:?name a folder that every node sees} in
  --task | --sweeper)
    dir=$2
    "run_${1#--}"
    ;;
  *)
    dir=$(realpath -m "$1")
    run_job "${@:2}"
    ;;
esac
