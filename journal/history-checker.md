# The history checker

The simulator and the model share their authors' idea of Ferry. [tools/history](../tools/history/README.md)
was written from the promises and the documents, without reading the source, and sees only what a
client sees.

## Choices

None of these was a close call, so only one way was built.

**No search for a linearization.** Every value that a client reads either only rises (counts, ended
states) or is a function of the order (pixels). So one sweep in real time decides each rule. A pause, a priority, a
drain and a scene's name are registers with one writer, and a read is checked against the writes that nothing acknowledged
has overwritten. That misses two reads that disagree on the order of an unanswered write.

**Digests, not images.** The recorder has its own small EXR reader, and keeps a count and a hash for
each tile. A record of 517 commands with 192 images took 404 KB, and the recorder runs with only
the bundle and Python's standard library.

**A short, fixed list of shots.** Each count that a preview shows needs its own reference, which
cost 44 CPU seconds for a 25 s load. Fixed shots let all seeds share them.

**Cuts by group id.** A local farm's nodes all connect from one address, so addresses cannot tell them
apart. Each runs under its own group, which nftables copies to the connection's mark.

## What it found

| Fault | Seen | Then |
|---|---|---|
| `rotting-disk` | Damaged blobs of an idle scene were still there after 140 s, while `status` counted two copies (2ca3574) | Passes with the patrol (160e1bc) |
| `rotting-disk`, `outage-until-push` | A worker went on claiming blobs that failed their checksums, and a push of 11 MB was at 91% after 150 s (2ca3574) | By hand, 600 MB with 458 damaged blobs took 7.5 s (2f819a2) |
| `etcd-empty-disk`, `etcd-old-disk` | The member exited at every restart (2ca3574, 0b08ae7) | Pass with `ferry etcd` (4df0c07) |
| `etcd-amnesia` | An empty member voted. Jobs vanished, their numbers were reused, and `wait` gave another job's image (0b08ae7) | Passes (4df0c07) |
| `etcd-amnesia-on-old-disk` | The same, from an old disk, once `--grace` had passed | Since 9270383 no number is reused and no image is wrong. Closed by [the seal](etcd-members.md) |
| `lone-worker` | After 30 s with one worker of five, scenes and jobs were acknowledged on one copy, and went with that disk | They are refused now. Passes (0f354d6) |
| A coordinator's clock set three hours on, on real machines | Finished jobs expired at once, before their artists had the images (af03ce1) | Expiry goes by a steady clock (ab8fb99) |
| A push of a source, after a killed one with the same pid | It exited 1, since the other's temporary folder had its name (c7036df) | Drafts have random names (f49fa34) |
| None: the rule for names could not be written from the documents | Replayed by hand, a late removal took a scene that had been pushed again, and a late push gave a name back to its older version (0c321f6) | They carry a version (c8ebee5) |
| None: a review of that fix | With one version for all scenes, a push of 1.2 s took 7.5 s beside two loops of other pushes | Only its own name and scene count. It took 3.2 s, and 2.1 s alone, on a busier machine (3f831da) |

The first `etcd-amnesia` passed, wrongly. It left the leader running, and the leader's memory hid what
etcd had lost. The first `lone-worker` lasted 12 s and passed too, as the farm refuses work for 30.

## On real machines

18 workers of one core, with secrets and `--drains`, for 290 s under 21 faults: power losses with empty and old disks, on one
machine and on all; pauses; cuts, one-way too; packet loss; clocks hours apart; and a machine destroyed. The second run of each
pair had `--limits 32 200 60`. Every rule was kept. No disk was counted, so `retire` and the census have run only on one machine.

| Commit | Replicas | Commands | Jobs | Images | Refusals | Removals | Paths traced again | Warnings about pages |
|---|---|---|---|---|---|---|---|---|
| 6f60f78 | 2% | 6,048 | 366 | 1,777 | 65 | 55 | 17 M | 433 |
| 6f60f78 | default | 7,142 | 576 | 1,675 | 1,032 | 75 | 20 M | 733 |
| 79c2f77 | 2% | 6,628 | 466 | 1,892 | 202 | 76 | 37 M | 464 |
| 79c2f77 | default | 8,501 | 667 | 1,904 | 1,859 | 77 | 37 M | 3,371 |

An earlier pair had logged five times as many restarts of tiles with the default, and 5,199 warnings about pages. The restarts did
not recur. The warnings did, and all came during a fault or just after: in the earlier run, 71% in one cut of 28 s. The likely reason is
that the default lets a worker copy all of so small a scene, so it goes on tracing through a cut, and only its pages are out of
reach. That was not tried on its own. The counts are floors, since a worker that loses power forgets the warnings that it held back.

## Planted bugs

One trial each at 9270383, seed 1, 90 s, with the patches of `tests/planted`.

| Planted | Faults | Caught by |
|---|---|---|
| A lost credit | kills, packet loss, partial cuts | `jobs_complete` |
| An early acknowledgement | the leader killed and cut off, the whole farm killed | `jobs_survive`, `one_key_one_job` |
| A skipped region | rotting and corrupt disks | `images_are_exact` |
| A double commit | pauses, kills, packet loss | **Not caught** in 10 faults |
| A double commit, at ae08c2e | `late-rays`, with `--artists 0` | `images_are_exact`, in 2 of 4 trials |
| A worker drained too soon, at 7bd0a47 | `retire` | `drains_hold` |
| A scene that holds no blobs, at 7bd0a47 | a worker and the leader killed | **Not caught** in 24 s. The simulator catches it |

The usual workload does reach the double commit, but Ferry then mends it. In 16 faults, late results met a
retry of the same name 3 times, as the workers' logs show. Each time the home got more credit than it had
given out, and traced the unit again. A pixel is wrong only if the credit passes through exactly zero first,
which takes a frame of a few paths. `late-rays` was added for that, with knowledge of the source: one worker
sits on the rays of tiny frames while another restarts, 30 times. One trial of each size:

| Frame | Bounces | Late results that the home noticed | Wrong images |
|---|---|---|---|
| 3x1 | 1 | 1 | 0 |
| 3x2 | 1 | 5 | 0 |
| 3x2 | The shot's own | 7 | 0 |
| 130x1 | 1 | 30 | 0, in a trial cut short at its last audit |
| 6x3 | 2 | 6 | 1 |

The last was kept. Seeds 2 to 5 then caught the bug twice, and seeds 1 and 2 passed without it (5608233).
So one passing trial says little, and CI does not run it; the simulator and the model are the guard here.

## What it cannot see

A count shown before its second keeper has it: the tile is traced again, and the client sees only a
delay. On one machine, writes that were never synced, and clocks that disagree.
