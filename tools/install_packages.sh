#!/usr/bin/env bash
# install_packages.sh SECTION...: installs what is missing from those sections of packages.txt.
set -euo pipefail

tools=$(dirname "$0")

packages_in() {
  awk -v sections="$*" -f "$tools/section_entries.awk" "$tools/../packages.txt"
}

# A package also counts as installed if another provides it, as NodeSource's nodejs does npm.
is_installed() {
  [[ $installed == *" $1,"* ]]
}

fail() {
  echo "run: $*" >&2
  exit 1
}

as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

apt_get() {
  as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get --yes --quiet -o DPkg::Lock::Timeout=300 -o Acquire::Retries=3 "$@"
}

mapfile -t wanted < <(packages_in "$@")
if ! command -v dpkg-query >/dev/null; then
  echo "run: this is not Debian, so the likes of these are taken to be there: ${wanted[*]}" >&2
  exit 0
fi

installed=$(dpkg-query --show --showformat='${db:Status-Status} ${Package}, ${Provides},\n' | grep '^installed')
missing=()
for package in "${wanted[@]}"; do
  is_installed "$package" || missing+=("$package")
done
((${#missing[@]} > 0)) || exit 0

((EUID == 0)) || command -v sudo >/dev/null ||
  fail "there is no sudo. As root, run: apt-get install ${missing[*]}"
echo "Installing ${missing[*]}"
apt_get update
apt_get install --no-install-recommends "${missing[@]}"

# Debian starts these daemons, now and at every boot. Ferry needs only the programs. One that was
# there before is someone else's, and is left alone.
for package in "${missing[@]}"; do
  case $package in
    etcd-server | munge | prometheus | slurmctld | slurmd)
      service=${package%-server}
      # With no init it was not started, and `stop` would kill whatever else runs that program.
      if as_root /usr/sbin/invoke-rc.d --quiet "$service" status >/dev/null; then
        as_root /usr/sbin/invoke-rc.d --quiet "$service" stop || true
      fi
      as_root /usr/sbin/update-rc.d "$service" disable
      ;;
  esac
done
