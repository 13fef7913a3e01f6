#!/usr/bin/env bash
# Prints the CPU seconds that one build of Ferry takes to render the kitchen and each awkward scene
# in one process, from cold. It bakes the scenes into FOLDER the first time. To compare two builds,
# give each its own folder and run them in turn.
#   bench/awkward_speed.sh FERRY FOLDER
set -euo pipefail
bench=$(dirname "$(realpath "$0")")
ferry=$1 folder=$2
kitchen=$bench/../../shared/scenes/kitchen/scene-v4.pbrt
mkdir -p "$folder"

# render SCENE RESOLUTION SAMPLES
render() {
  if [[ ! -d $folder/$1 && $1 == kitchen ]]; then
    "$ferry" bake "$kitchen" -o "$folder/$1"
  elif [[ ! -d $folder/$1 ]]; then
    /usr/bin/python3 "$bench/awkward.py" "$1" -o "$folder/$1" --ferry "$ferry"
  fi >/dev/null 2>&1
  local TIMEFORMAT='%U %S'
  { time "$ferry" render "$folder/$1" --resolution "$2" --spp "$3" --bounces 8 \
    -o "$folder/frame.exr" >/dev/null 2>&1; } 2>&1 | awk -v scene="$1" '{ print scene, $1 + $2 }'
}

render kitchen 1280x720 64
render cheap 960x540 128
render textures 960x540 64
for scene in instances uneven slivers; do render "$scene" 960x540 16; done
