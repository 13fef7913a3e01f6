#!/usr/bin/env bash
# Installs SeaweedFS, the S3 server of the tests, beside the wheels. Debian has none, so it comes
# from conda-forge, which needs micromamba.
set -euo pipefail

pin=seaweedfs=4.18
folder=${FERRY_WHEELS:-$(dirname "$(realpath "$0")")/../build/wheels}/s3
if [[ -f $folder/installed && $(<"$folder/installed") == "$pin" ]]; then exit 0; fi

echo "Installing $pin"
micromamba create --yes --quiet --prefix "$(realpath -m "$folder")" --override-channels --channel conda-forge "$pin"
echo "$pin" >"$folder/installed"
