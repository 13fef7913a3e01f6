#!/bin/sh
# task.sh SCENE [OPTION...]: one OpenCue frame, rendered on a Ferry farm. The options are those of
# `ferry submit`.
#
# OpenCue may run a frame any number of times, on any host. The layer's id is the same each time,
# and Ferry adds the frame's number to the key, so every run waits for the same job. The image
# appears whole or not at all.
while :; do
  ferry submit "$@" --frames "${CUE_IFRAME:?}" --request-key "opencue-${CUE_LAYER_ID:?}" \
    --artist "${CUE_USER:?}"
  status=$?
  # A full farm is no fault of the frame's, and should not use up its retries.
  [ "$status" -eq 75 ] || exit "$status"
  sleep "${FERRY_RETRY_SECONDS:-30}"
done
