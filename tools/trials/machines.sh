# shellcheck shell=bash
# What the trials share: machines named ferry1, ferry2 and so on, on a network of their own.

# Starts the calling script again in namespaces that end with it, and take all its processes along.
isolate() {
  ((EUID == 0)) || fail "this needs root"
  (($$ == 1)) || exec unshare --net --mount --uts --pid --mount-proc --kill-child "$0" "$@"
}

fail() {
  echo "FAILED: $*" >&2
  exit 1
}

step() { printf '\n== %s\n' "$*"; }

# await WHAT COMMAND...
await() {
  local deadline=$((SECONDS + 120))
  until "${@:2}" &>/dev/null; do
    ((SECONDS < deadline)) || { "${@:2}" || fail "waited in vain for $1"; }
    sleep 0.5
  done
}

# make_network COUNT FOLDER: each has a network namespace of its name. FOLDER/hosts lists them.
make_network() {
  mount -t tmpfs tmpfs /run
  ip link set lo up
  ip link add switch type bridge
  ip address add 192.0.2.254/24 dev switch
  ip link set switch up
  hostname office
  printf '127.0.0.1 localhost\n192.0.2.254 office\n' >"$2/hosts"
  for i in $(seq "$1"); do
    echo "192.0.2.$i ferry$i" >>"$2/hosts"
    ip netns add "ferry$i"
    ip link add "port$i" master switch up type veth peer name eth0 netns "ferry$i"
    ip -n "ferry$i" address add "192.0.2.$i/24" dev eth0
    ip -n "ferry$i" link set eth0 up
    ip -n "ferry$i" link set lo up
  done
  mount --bind "$2/hosts" /etc/hosts
}
