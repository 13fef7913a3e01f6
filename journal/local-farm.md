# Many local farms on one machine

**Topic:** Clients and operations. **Question:** How do many farms share one machine? **Answer:** Each takes blocks of ports, and a loopback address for etcd. **Key number:** 60 workers start in 4 s

**Decision.** Each local farm takes its own blocks of ports, and its own loopback address for etcd.
**Date:** 2027-01-04. **Status:** in use.

Tests start many farms at once, kill their processes and start them again, so a farm must neither
lose its ports to another nor mistake another's process for its own. These choices were reasoned, not
measured against others.

**Ports come in blocks of 32**, below the ephemeral range. A block is taken only if all its ports are
free, so the port of a killed worker is not given away while a neighbour lives. Between looking and
binding, a name in the abstract socket namespace keeps other farms off. If some other program wins
that race, `up` starts again on other blocks.

**etcd has a loopback address of its own**, drawn from 127.0.0.0/8. Every other port may change at a
restart, but a member's peer address is in its data. `--force-new-cluster` could rewrite that, but
keeps only what one member knew to be committed, which after a crash may lack an acknowledged job. Unix
sockets are named relative to the working folder, and a `command` must work from any. What is left: a
program that takes that very address and port, or that port on all addresses, stops the restart, with
a message.

**A process is known by its whole command line**, not its pid, which may be stale or a stranger's by
now. The data folder, or the etcd address, makes each command unique to its farm.

**Nodes only ever crash.** They must survive SIGKILL anyway, so SIGTERM exits at once and there is no
second way of stopping to get wrong. `down` kills etcd outright for the same reason.

`up` took 0.5 s with 3 workers and 4 s with 60, and `down` 0.1 s. An empty farm of 60 takes 367 MB of
disk, nearly all of it the logs that etcd preallocates. An idle worker has 17 MB resident, 2 MB of it
its own, and uses 0.2% of a core.
