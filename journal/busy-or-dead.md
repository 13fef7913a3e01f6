# Telling a busy node from a dead one

**Topic:** The control plane and faults. **Question:** Is a silent node busy, or dead? **Answer:** A TCP probe asks its kernel. **Key number:** A dead machine is announced within 1.5 s, down from 3

**Decision.** A silent node's port is probed with a bare TCP connection. If its kernel accepts, the node is only busy and is given
several seconds. If not, it is dead at once. A new leader changes nothing that works. A worker is slow only if it is starved of CPU.
**Date:** 2027-01-05. **Status:** in use.

## The problem

At 1b1c61a one timeout of 3 s served both purposes, and was wrong for both.

- It was too short for a busy leader. With 1,000 busy workers on its machine, the leader had a thirtieth of a core, and no leader
  answered for 30 s.
- It was too long for a dead machine, which refuses nothing and just goes silent. For 3 s the farm sent it rays, and its eight workers
  were then announced in two rounds.
- Power loss on the leader's machine turned a frame of 16 s into 38 s, at 400 workers. The new leader dealt all the tiles afresh, and
  called two healthy workers slow, one of them a holder of the hottest regions. If any worker was already dead, it waited 3 s more.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A shorter timeout | More false deaths, exactly when the farm is busiest. |
| A timeout that adapts to recent gaps, as in the phi accrual detector | Load comes all at once, when a frame starts, and the recent gaps are then those of an idle farm. It also needs more constants. |
| Take over early if most workers have lost the leader too | A stalled leader looks just the same to them. |
| Renew the leader's key from another thread | It hides a wedged loop unless a watchdog is added, the simulator cannot run it, and it does nothing for workers. |
| **Ask the peer's kernel** | It adds one call to `Transport`. Behind a proxy that accepts for a dead node, only the long timeouts are left. |

TCP repeats a lost SYN only after a second, so a probe opens three connections at once. A worker is dead only if all fail and no
heartbeat comes meanwhile.

`ferry farm up` also lowers the priority of workers that crowd the cores. `nice` alone would do nothing: each process had its own
session, and Linux's autogroups share the cores equally among sessions. A session's own priority can be lowered without privilege only
ten times a second on the whole machine. So crowded workers stay in one session, and each control process keeps its own.

## Stragglers

The leader compared rays a second. The holders of the hottest regions trace other workers' rays, which probably made them look slow; the logs
do not say. Moving costly rays only moves the cost. A straggler must now also get less than half the usual CPU time for each
second in which it has work. A machine whose cores are merely slow is no longer relieved; work stealing has to even that out.

## Results

| | Old | New |
|---|---|---|
| Scripted farm: all workers hear of a silent machine | 3.0 s | under 1.5 s |
| Scripted farm: a client is answered after the leader's power is cut, with a worker already dead | 6.2 s | under 3 s |
| Scripted farm: duties that an election gives or takes away, in a frame of 920 tiles | 664 | none |
| Scripted farm: the leader stalls five times, for up to 4 s | deposed | keeps its term, and loses no worker |
| 400 real workers: a frame that loses its leader, and one that does not | 23.8 and 22.8 s | 15.5 and 16.3 s |
| 400 real workers: a frame that loses its hottest machine half-way | 57.3 s | 16.3 s |

The old scripted figures are at d5fcc3b. The real ones are single runs, at 1b1c61a and e3fb972, and owe much to other changes between
those, above all in how lost rays are traced again.

## What went wrong on the way

- **A second rule deposed the busy leader anyway.** Workers call on the standbys after a second without a plan, and a standby took over
  after 5 s of such calls. A leader that answered every 2 s never stopped them. Heartbeats now say how long it has been since a plan,
  and that one figure also tells the leader who is deaf.
- **A paused job named the wrong workers** once the holders of its lost regions were forgotten: their stand-ins had moved up in the
  placement, and their numbers went to newcomers. The scene's record now keeps the names.
- **Priorities do not protect etcd from a slow disk.** In one frame of 300 workers on six cores of a shared machine, the leader's loop
  used 0.16 of a core and kept up, but etcd took 1 to 3 s for a transaction. Each timed out after 1.5 s and was repeated, the leader
  resigned, and the frame ended in term 12. A second frame on that farm had no slow transaction in 70 s, and synced writes beside it
  took 40 ms at most. So the cause was probably others' use of the disk, but it was not found. A coordinator now waits four times as
  long as etcd has lately taken, up to 4 s. That has been tested with paused members, but not on such a farm. Two workers of the 300
  were called slow in the first frame.

## The cost

A leader that is wedged or paused, with its process alive, is replaced after 4.6 s rather than 3. A network cut of 1.5 s now counts as a
death, where 3 s were forgiven.
