#!/usr/bin/env bash
# bundle.sh BUILD DIST: gathers ferry, ferry-vdb and etcd, with all that they load, in the folder DIST.
#
#   NAME             the launcher (launcher.cpp), under each program's name
#   programs/NAME    the real program
#   loaders/NAME     the C library's loader, under the name that `top` is to show
#   lib/             shared libraries
#   licenses/
#   tools/           install_wheels.sh, which puts the optional parts of wheels.txt in wheels/
set -euo pipefail

build=$1
dist=$(realpath --canonicalize-missing --no-symlinks "$2")
draft=$(mktemp --directory "$dist.XXXXXX")
trap 'rm -rf "$draft"' EXIT
chmod 755 "$draft"
mkdir "$draft"/{programs,loaders,lib,licenses,tools}

# The files that Debian says this one is licensed under. A package may list it without /usr.
add_license() {
  local file package
  file=$(realpath "$1")
  package=$(dpkg-query --search "$file" "${file#/usr}" 2>/dev/null | cut -d: -f1 | head -1) || true
  if [[ -f /usr/share/doc/$package/copyright ]]; then
    cp "/usr/share/doc/$package/copyright" "$draft/licenses/$package"
  fi
}

add_library() {
  cp --dereference "$1" "$draft/lib/"
  add_license "$1"
}

add_needs_of() {
  local library
  for library in $(ldd "$1" | awk '$2 == "=>" { print $3 }'); do
    add_library "$library"
    # TBB loads its allocator by itself, so ldd does not list it.
    if [[ $library == */libtbb.so.* ]]; then add_library "${library%/*}/libtbbmalloc.so.2"; fi
  done
}

add_program() {
  local program=$1 name=${1##*/}
  cp "$build/launcher" "$draft/$name"
  cp --dereference "$program" "$draft/programs/$name"
  cp --dereference /lib64/ld-linux-x86-64.so.2 "$draft/loaders/$name"
  add_license "$program"
  add_needs_of "$program"
}

add_program "$build/ferry"
add_program "$build/ferry-vdb"
add_program "$(command -v etcd)"
curl=/usr/lib/x86_64-linux-gnu/libcurl.so.4  # ferry loads it for an S3 store.
add_library "$curl"
add_needs_of "$curl"
# The denoiser, which ferry may load later, asks for these parts of the C library by name.
for library in /usr/lib/x86_64-linux-gnu/{libdl.so.2,libpthread.so.0}; do add_library "$library"; done
cp "$(dirname "$0")/../LICENSE" "$draft/licenses/ferry"
cp "$(dirname "$0")"/{install_wheels.sh,section_entries.awk} "$draft/tools/"
cp "$(dirname "$0")/../wheels.txt" "$draft/"

rm -rf "$dist"
mv "$draft" "$dist"
