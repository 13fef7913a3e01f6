#!/bin/bash
# Each run of the benchmark takes the next view.
[ -x build/ferry_load_simulator ] || exit 0
n=$(cat turn 2>/dev/null || echo 0); echo $((n+1)) > turn
views=(tavern regatta cloud); v=${views[n%3]}
(sed "s/^/$v /" variants.txt; echo .) > v.in
X_TERSE=1 X_LIMIT=130 X_JOBS=32 X_VARIANTS=v.in build/ferry_load_simulator --harbor 100MB --production --workers 96 --width 512 --height 256 --spp 8 --region-scale 16 --replicas 100 --message-cost 65 | sort
echo $v
