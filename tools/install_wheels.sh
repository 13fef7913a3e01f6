#!/usr/bin/env bash
# install_wheels.sh GROUP...: gives each of those groups of wheels.txt a virtual environment that
# holds exactly its wheels. The environments go in FERRY_WHEELS, which is build/wheels by default.
# A bundle and the Debian package have a copy of this script, whose default is their own `wheels`.
set -euo pipefail

tools=$(dirname "$(realpath "$0")")
list=$tools/../wheels.txt
if [[ -f $tools/install_packages.sh ]]; then is_in_source=true; else is_in_source=false; fi
wheels=$(dirname "$tools")/wheels
if $is_in_source; then wheels=$(dirname "$tools")/build/wheels; fi
wheels=${FERRY_WHEELS:-$wheels}

fail() {
  echo "run: $*" >&2
  exit 1
}

known_groups() {
  sed -n 's/^\[\([^]]*\)\].*/\1/p' "$list" | grep -vx hashes | xargs
}

# Prints a line of pip's requirements for each pin, with the hashes of the wheels that it may be.
requirements() {
  local pin
  for pin in "$@"; do
    awk -v pin="$pin" '$1 == pin && $2 ~ /^sha256:/ { hashes = hashes " --hash=" $2 } END { print pin hashes }' "$list"
  done
}

# The file `installed` is written last and lists the wheels, so an environment that was interrupted
# or is out of date is made again.
install_group() {
  local folder=$wheels/$1 pins
  mapfile -t pins < <(awk -v sections="$1" -f "$tools/section_entries.awk" "$list")
  [[ ${#pins[@]} -gt 0 && $1 != hashes ]] || fail "wheels.txt has no group '$1'. It has: $(known_groups)"
  if [[ -f $folder/installed && $(<"$folder/installed") == "${pins[*]}" ]]; then return; fi

  if $is_in_source; then "$tools/install_packages.sh" wheels; fi
  echo "Installing ${pins[*]}"
  /usr/bin/python3 -I -m venv --clear "$folder" || fail "this needs Python 3.11 or later, with venv"
  requirements "${pins[@]}" >"$folder/requirements.txt"
  "$folder/bin/python" -I -m pip install --quiet --no-deps --only-binary :all: --require-hashes \
    --requirement "$folder/requirements.txt" ||
    fail "the wheels of '$1' could not be installed"
  echo "${pins[*]}" >"$folder/installed"
}

(($# > 0)) || fail "name the groups of wheels to install, out of: $(known_groups)"
mkdir -p "$wheels"
exec {lock}>"$wheels/.lock"
flock "$lock"
for group in "$@"; do
  install_group "$group"
done
