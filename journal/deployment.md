# The config file, the units and the Slurm script

**Topic:** Clients and operations. **Question:** How is a farm configured and run? **Answer:** By one TOML file, under systemd or Slurm. **Key number:** -

**Decision.** One TOML file configures every role, with the commands' own options as its keys. A farm runs under systemd or Slurm.
**Date:** 2027-01-04. **Status:** in use.

**The config file** has no list of keys: it sets the commands' own options, so the two cannot drift. It was first read
by CLI11 2.1 (5882eb1). That reader takes a list whose `[` ends the line for a value, and then its items for keys: the
first test failed with `[worker."127.0.0] is not [etcd], [coordinator] or [worker]`. toml++ (692a033) reads all of TOML and gives
line numbers, for 140 KB in each worker.

**One memory cap.** With `MemoryMax` in the unit and `memory` in the config, the two would differ some day, and the
kernel would kill workers in mid-frame. So `memory = "cgroup"` reads the limit that is being enforced.

**etcd's unit is less hardened.** A member proves that its disk is no old copy by, among other things, its mount's id
([etcd-disks.md](etcd-disks.md)), and `ProtectSystem` gives a service new mounts at each start. `tools/trials/package.sh` stops one member and
restarts another. With `ProtectSystem=strict` the farm was still down after 90 s; without, it came back by itself.
`systemd-analyze security` gives that unit 3.4, and the other two 1.5.

That trial boots three containers, under cgroup version 1. Version 2 is untried.

**Logs of `farm up`.** A node could rotate its own log, but etcd's members could not, since they become etcd. So the
coordinators tend the folder, by copying and truncating.

**Slurm** (22.05, four nodes in network namespaces, `tools/trials/slurm.sh`). The first script (425a42f) had each task
stop its processes and clear its disk on SIGTERM. After `scancel`, a process of the farm was still running when Slurm
called the node idle. And a task that is killed runs no trap, while a cancelled job may start no step to do it instead. Now
each process dies with its parent, and a process that will clear the disk waits beside each task from the start.

**An upgrade** from a build at protocol 11 to one at 14, by `farm up` on the same folder, kept the scene and an old job's
image, and rendered the same bits again. `tests/system/ops/test_upgrade.py` does it with a changed probe, and also too soon.
