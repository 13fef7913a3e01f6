#!/usr/bin/env bash
# slurm.sh FERRY: tries deploy/slurm-farm.sh against Debian's Slurm, with four nodes on this machine.
# It needs root, and the [trials] section of packages.txt. It starts and stops its own daemons.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
# shellcheck source=tools/trials/machines.sh
source "$here/machines.sh"
isolate "$@"

FERRY=$(realpath "$1")
work=$(mktemp -d)
chmod 755 "$work"
trap 'status=$?; ((status == 0)) || tail ./*.out farm*/logs/c* || true; rm -rf "$work"' EXIT
cd "$work"
export FERRY FERRY_SCRATCH=$work/scratch SLURM_CONF=$work/slurm.conf

start_slurm() {
  make_network 4 "$work"
  cat >slurm.conf <<END
ClusterName=trial
SlurmctldHost=office
SlurmUser=root
StateSaveLocation=$work/state
SlurmdSpoolDir=$work/spool-%n
SlurmdPidFile=$work/slurmd-%n.pid
SlurmdParameters=config_overrides
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
NodeName=ferry[1-4] CPUs=1 RealMemory=2000
PartitionName=all Nodes=ALL Default=YES
END
  echo CgroupPlugin=cgroup/v1 >cgroup.conf  # Nothing here uses one, and this one needs no systemd.
  mkdir /run/munge scratch
  mungekey --create --keyfile munge.key
  munged --foreground --force --key-file munge.key --seed-file munge.seed &>munged.log &
  await munge munge --no-input
  slurmctld -D &>slurmctld.log &
  for node in ferry{1..4}; do
    mkdir "disk-$node" "spool-$node"
    nsenter --net="/run/netns/$node" unshare --uts --mount sh -c \
      "hostname $node && mount --bind disk-$node scratch && exec slurmd -D" &>"$node.log" &
  done
  await "four idle nodes" slurm_is_idle
}

slurm_is_idle() { [[ $(sinfo --noheader --format '%D %t') == "4 idle" ]]; }
says() { [[ $("$FERRY" "${@:2}") == *"$1"* ]]; }
is_under_way() { "$FERRY" status "$1" --json | grep -E '"progress": 0\.[1-9]'; }

# pids_on NODE PATTERN
pids_on() {
  for pid in $(ip netns pids "$1"); do
    if [[ $(tr '\0' ' ' <"/proc/$pid/cmdline") == *$2* ]]; then echo "$pid"; fi
  done 2>/dev/null
}

# is_gone NODE PATTERN
is_gone() { [[ -z $(pids_on "$@") ]]; }

# submit_farm NODES DIR [COMMAND...]
submit_farm() {
  sbatch --parsable --nodes "$1" --cpus-per-task 1 --mem 2000M "$here/../../deploy/slurm-farm.sh" "${@:2}"
}

expect_nothing_left() {
  await "the job's end" slurm_is_idle
  for node in ferry{1..4}; do
    [[ -z $(pids_on "$node" "$work/farm") ]] || fail "$node still runs a part of the farm"
    [[ -z $(ls "disk-$node") ]] || fail "$node still has the farm's data"
  done
  [[ ! -e $1/secrets && ! -e $1/farm.json ]] || fail "$1 still has secrets"
}

start_slurm
"$FERRY" generate harbor --size 20MB --region-size 256KB --threads 2 -o harbor
shot=(--resolution 320x180 --spp 128)
"$FERRY" render harbor "${shot[@]}" --threads 4 -o reference.exr

step "A farm of four nodes, until it is cancelled"
job=$(submit_farm 4 farm)
await "the farm" test -e farm/farm.json
export FERRY_FARM=$work/farm/farm.json
"$FERRY" doctor farm --strict
"$FERRY" push harbor

step "A worker that is killed is started again"
worker=$(pids_on ferry4 "ferry worker" | tail -n 1)  # After its supervisor.
kill -KILL "$worker"
await "the worker's return" grep -Pzq '(?s)started.*started.*following' farm/logs/worker-ferry4.log
await "a sound farm" "$FERRY" doctor farm --strict

step "A whole task is lost in mid-frame: a worker, a coordinator and an etcd member"
frame=$("$FERRY" submit harbor "${shot[@]}" --detach)
await "a tenth of the frame" is_under_way "$frame"
kill -KILL "$(pids_on ferry2 "slurm-farm.sh --task")"
for role in worker coordinator etcd; do await "the end of its $role" is_gone ferry2 "$role"; done
"$FERRY" wait "$frame" -o farm.exr
"$FERRY" diff farm.exr reference.exr
await "the loss to be seen" says "3 of 4 workers" status
[[ $(squeue --noheader --job "$job" --format %T) == RUNNING ]] || fail "the job ended"

step "Cancelling it leaves nothing"
scancel "$job"
expect_nothing_left farm

step "A farm of one node, for one command"
submit_farm 1 farm-for-one "$FERRY" submit harbor "${shot[@]}" --crop 0,0,64,64 -o crop.exr
await "the image" test -e crop.exr
"$FERRY" render harbor "${shot[@]}" --crop 0,0,64,64 --threads 2 -o reference.exr
"$FERRY" diff crop.exr reference.exr
expect_nothing_left farm-for-one
step Passed
