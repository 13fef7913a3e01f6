#!/usr/bin/env bash
# Switches each flow controller off in turn, in the load simulator. Prints, for each frame, its
# seconds, its preview's seconds and the percent of its paths that were traced again.
#   bench/flow_switches.sh SEED
set -euo pipefail
export LD_PRELOAD=libtbbmalloc_proxy.so.2
farm=(--seed "$1" --workers 192 --width 2720 --height 1530 --message-cost 150)
try() {
  # shellcheck disable=SC2086
  echo "$1 $2:$(env "$2" timeout 150 stdbuf -oL build/ferry_load_simulator "${farm[@]}" ${3} 2>&1 |
    awk 'NR > 1 {printf " %s/%s/%.1f", $2, $3, $6}')" &
}
{
  for switch in A=0 ALWAYS=1 RELAXED=0.125 IDLE=1500 HURRY=200 TRIPS=0 NOLIMIT=1 QUEUE=1 QUEUE=6 GATHER=0 FIRST=1; do
    try warm $switch "--spp 48 waterfront waterfront"
  done
  for switch in A=0 ALWAYS=1 NOLIMIT=1 QUEUE=6 GROWTH=2; do
    try aerial $switch "--spp 16 aerial"
    try market $switch "--spp 4 market"
    try off $switch "--spp 1 --replicas 0 aerial"
  done
  for switch in A=0 NOLIMIT=1; do try 96MB $switch "--spp 16 --memory 96MB waterfront aerial"; done
  for switch in A=0 IDLE=1500 GATHER=0; do try draft $switch "--spp 1 waterfront waterfront waterfront waterfront"; done
  wait
} | sort
