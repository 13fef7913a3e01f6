#!/bin/sh
# task.sh [--pin SHA256 FILE]... SCENE [OPTION...]: one OpenCue frame, rendered on a Ferry farm. The
# options are those of `ferry submit`. The frame fails if a pinned file has changed.
#
# OpenCue may run a frame any number of times, on any host. The layer's id is the same each time,
# and Ferry adds the frame's number to the key, so every run waits for the same job. The image
# appears whole or not at all.
submit() {
  while [ "$1" = --pin ]; do
    if [ "$(sha256sum <"$3")" != "$2  -" ]; then
      echo "$3: has changed since the launch, so this frame would be of another shot; launch anew" >&2
      return 2
    fi
    shift 3
  done
  ferry submit "$@" --frames "${CUE_IFRAME:?}" --request-key "opencue-${CUE_LAYER_ID:?}" \
    --artist "${CUE_USER:?}"
}

while :; do
  submit "$@"
  status=$?
  # A full farm is no fault of the frame's, and should not use up its retries.
  [ "$status" -eq 75 ] || exit "$status"
  sleep "${FERRY_RETRY_SECONDS:-30}"
done
