#!/usr/bin/env bash
# Runs the load simulator once for each switch, side by side.   bench/switches.sh outdoor|market SEED
OFF="NOTICES=0 BACK_OFF=0 URGENT_PROBES=0 STALL=0 CREDIT_HURRY=0"
CALM="CREDIT_HURRY=0 WINDOW=2 RELAXED=0.5 IDLE=1000"
switches=("" ROW_PRICE=1e9 ROW_PRICE=0.25 NOTICES=0 SHORTCUTS=0 BACK_OFF=0 ADMIT=0 URGENT_PROBES=0
  SHORT_TURNS=0 STALL=0 "STALL=0 RETRY=1" CREDIT_HURRY=0 RELAXED=0.5 IDLE=500 WINDOW=2 FAMILIAR=0 HALF_LIVES=4 PRICE=0.5
  "$OFF" "$CALM")
small=("" ROW_PRICE=1e9 NOTICES=0 SHORTCUTS=0 BACK_OFF=0 ADMIT=0 URGENT_PROBES=0 STALL=0 CREDIT_HURRY=0 "$OFF" "$CALM")
case $1 in
  outdoor) load="--workers 96 --width 1920 --height 1080 --spp 32 waterfront waterfront aerial --drafts 2 --draft-width 480 --draft-height 270"
    tight="--workers 192 --memory 96MB --width 1920 --height 1080 --spp 4 waterfront aerial" ;;
  market) load="--workers 72 --width 1664 --height 936 --spp 20 market"
    tight="--workers 192 --memory 96MB --width 1920 --height 1080 --spp 2 market" ;;
esac
run() {
  local name=${1/$OFF/OFF}; name=${name/$CALM/CALM}
  # shellcheck disable=SC2046,SC2086
  name=${name:-all}
  echo "$3${name:0:13}" $(env $(for x in $1; do echo FERRY_TRY_$x; done) timeout 150 build/ferry_load_simulator --replicas 100 \
    --message-cost 200 --seed "$seed" --counters $2 | awk '/rays:/ {print int($6/1000) "k"; next} NR > 1 {printf "%.2f/%.1f/", $2, $3; if ($6+0>0.5) printf "%s/", $6}')
}
seed=$2
{
  for switch in "${switches[@]}"; do run "$switch" "$load" "" & done
  for switch in "${small[@]}"; do run "$switch" "$tight" "t:" & done
  wait
} | sed -E 's/ (([0-9.]+)\/[0-9.]+\/[0-9]k)/ \2/g' | sort
