# Installing the packages in a chroot killed the machine's other etcd processes

**Status:** fixed. **Kind:** crash. **Reproductions:** the steps below.

**How it showed.** `./run test` ran in a clean Debian root that shared the machine's process table. Thirty seconds after it had installed etcd, the etcd members of several test farms outside that root died.

**Found by.** An independent tester of the core, whose farms they were.

**Cause.** `tools/install_packages.sh` stopped Debian's service though no init had started it. Debian's script ends by killing every process of `/usr/bin/etcd`.

**Fix.** Only a service that says that it is running is stopped.

**Test.** None in the suite, since it needs a root with no init. By hand, in such a root and a process namespace of its own: start `/usr/bin/etcd`, and run the former lines or the new ones.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.
