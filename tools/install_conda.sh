#!/usr/bin/env bash
# install_conda.sh GROUP: installs, beside the wheels, what neither Debian nor PyPI has. It comes
# from conda-forge, which needs micromamba.
set -euo pipefail

case ${1:-} in
  s3) pins=(seaweedfs=4.18) ;;                           # The S3 server of the tests.
  openusd) pins=(openusd=25.11 python=3.11 numpy=2.4.6) ;; # With headers, Hydra and usdrecord.
  *)
    echo "run: name a group to install: s3 or openusd" >&2
    exit 2
    ;;
esac
folder=${FERRY_WHEELS:-$(dirname "$(realpath "$0")")/../build/wheels}/$1
if [[ -f $folder/installed && $(<"$folder/installed") == "${pins[*]}" ]]; then exit 0; fi

echo "Installing ${pins[*]}"
micromamba create --yes --quiet --prefix "$(realpath -m "$folder")" --override-channels --channel conda-forge "${pins[@]}"
echo "${pins[*]}" >"$folder/installed"
