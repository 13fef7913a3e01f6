#!/usr/bin/env bash
# package.sh FILE.deb ROOT: installs the package on three machines that each boot systemd, follows
# docs/operations.md, renders through faults, and purges it. It needs root, and the [trials] section
# of packages.txt. ROOT is a folder for a minimal Debian, which is kept for the next time.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
# shellcheck source=tools/trials/machines.sh
source "$here/machines.sh"

deb=$(realpath "$1")
base=$(realpath -m "$2")
work=$base.trial
machines=(ferry1 ferry2 ferry3)
declare -A inits

# While there is still a way out to Debian's packages. Only what the package asks for is fetched.
install_package() {
  [[ -d $base ]] || debootstrap --variant=minbase --include=systemd-sysv,dbus bookworm "$base"
  rm -rf "$work"
  mkdir "$work"
  cp -a "$base" "$work/ferry1"
  cp "$deb" "$work/ferry1/ferry.deb"
  DEBIAN_FRONTEND=noninteractive chroot "$work/ferry1" sh -ec '
    echo "exit 101" >/usr/sbin/policy-rc.d && chmod +x /usr/sbin/policy-rc.d  # Start nothing yet.
    apt-get -qq update
    apt-get -qq install --no-install-recommends /ferry.deb
    ferry generate harbor --size 20MB --region-size 256KB --threads 2 -o /srv/harbor
    apt-get -qq install --no-install-recommends etcd-server
    systemctl disable etcd
    rm /usr/sbin/policy-rc.d' >/dev/null
}

# Each machine gets cgroups inside this script's own, in whichever hierarchies there are.
own_cgroups() {
  sed -nE 's|^0::|/sys/fs/cgroup|p; s|^[0-9]+:(name=)?(systemd\|memory):|/sys/fs/cgroup/\2|p' /proc/self/cgroup |
    if [[ -d /sys/fs/cgroup/unified ]]; then sed -E '/cgroup\/(systemd|memory)/! s|cgroup|&/unified|'; else cat; fi
}

boot() {
  cp "$work/hosts" "$work/$1/etc/hosts"
  echo "$1" >"$work/$1/etc/hostname"
  (
    for group in $(own_cgroups); do
      mkdir -p "$group/trial-$1"
      echo 0 >"$group/trial-$1/cgroup.procs"
    done
    # Under version 1 a container is given its own memory cgroup, but only to read.
    exec systemd-nspawn --quiet --register=no --keep-unit --console=passive --link-journal=no \
      --directory "$work/$1" --network-namespace-path "/run/netns/$1" \
      sh -c 'mount -o remount,bind,rw /sys/fs/cgroup/memory; exec /lib/systemd/systemd'
  ) &>"$work/$1.console" &
  await "$1 to start" pgrep --parent $! --exact systemd
  inits[$1]=$(pgrep --parent $! --exact systemd)
  await "$1 to boot" on "$1" systemctl is-active multi-user.target
}

on() { nsenter --target "${inits[$1]}" --all --root --wd env -i PATH=/usr/sbin:/usr/bin "${@:2}"; }
as_ferry() { on "$1" runuser -u ferry -- ferry "${@:2}"; }
client() { on ferry1 FERRY_FARM=/srv/farm.json ferry "$@"; }
is_under_way() { client status "$1" --json | grep -E '"progress": 0\.[1-9]'; }

clean_up() {
  local status=$?
  for machine in "${!inits[@]}"; do
    ((status == 0)) || on "$machine" journalctl --no-pager --lines 25 --unit 'ferry-*' || true
    kill -KILL "${inits[$machine]}"
  done
  wait
  for group in $(own_cgroups); do find "$group"/trial-ferry? -depth -type d -delete; done
  rm -rf "$work"
}

(($$ == 1)) || install_package
isolate "$@"
trap clean_up EXIT
make_network 3 "$work"
for machine in ferry2 ferry3; do cp -a "$work/ferry1" "$work/$machine"; done
for machine in "${machines[@]}"; do boot "$machine"; done

step "A new farm, from the config file as it comes"
on ferry1 ferry secrets /etc/ferry/secrets --hosts ferry1,ferry2,ferry3
on ferry1 ferry token issue admin --role operator --secrets /etc/ferry/secrets \
  --farm https://ferry1:7480,https://ferry2:7480 -o /srv/farm.json
for machine in ferry2 ferry3; do cp -a "$work/ferry1/etc/ferry/secrets" "$work/$machine/etc/ferry"; done
for machine in "${machines[@]}"; do
  on "$machine" chown -R ferry: /etc/ferry/secrets
  as_ferry "$machine" etcd --config /etc/ferry/ferry.toml --init
  on "$machine" sh -c 'echo "threads = 2" >>/etc/ferry/ferry.toml'
  on "$machine" systemctl set-property ferry-worker MemoryMax=192M
  on "$machine" systemctl enable --quiet --now ferry-etcd ferry-worker
done
for machine in ferry1 ferry2; do on "$machine" systemctl enable --quiet --now ferry-coordinator; done
await "a sound farm" client doctor farm --strict
as_ferry ferry2 doctor etcd coordinator worker
await "three workers with their units' caps" on ferry1 sh -c \
  'ferry status --farm /srv/farm.json | grep -c " up .* 192 MB" | grep -x 3'
on ferry1 systemd-analyze security --no-pager | grep -E 'UNIT|ferry'

step "A frame, during which a machine's nodes are killed"
shot=(/srv/harbor --resolution 320x180 --spp 128)
client render "${shot[@]}" --threads 4 -o /srv/reference.exr
job=$(client submit "${shot[@]}" --detach)
await "a tenth of the frame" is_under_way "$job"
on ferry2 systemctl kill --signal KILL 'ferry-*'
client wait "$job" -o /srv/farm.exr
client diff /srv/farm.exr /srv/reference.exr
await "systemd to mend the farm" client doctor farm --strict

step "With one etcd member gone, another restarts and needs no operator"
on ferry3 systemctl stop ferry-etcd
on ferry2 systemctl restart ferry-etcd
client wait "$job" --patience 90 -o /srv/farm.exr
on ferry3 systemctl start ferry-etcd
await "a sound farm" client doctor farm --strict

step "The package is installed again, and then purged"
on ferry3 dpkg --install /ferry.deb
on ferry3 systemctl is-active ferry-worker
on ferry3 dpkg --purge ferry
on ferry3 systemctl is-active ferry-worker ferry-etcd && fail "its nodes still run"
left=$(on ferry3 find /usr /lib/ /var/lib /etc/systemd/system /etc/ferry -name 'ferry*' ! -path /etc/ferry)
[[ -z $left ]] || fail "it left $left"
step Passed
