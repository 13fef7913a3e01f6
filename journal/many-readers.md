# Many readers, and a second push that reads little

**Topic:** Importing and baking. **Question:** How do many machines read one source, and a second push skip most of it? **Answer:** Every step needs only a summary of each file, and the farm caches those by the file's stamp. **Key number:** 16 readers push 100 GB in 125 s, of which the second copy takes 79.

**Decision.** Every step of a bake's plan needs only a small summary of each file. Summaries are cached on the farm under the file's stamp,
and that one cache is both how a second push skips files and how the readers of one push share their work.
**Date:** 2027-01-05. **Status:** in use.

## The problem

On 64 workers, `ferry push` took source files at 30 to 45 MB a second, slower than `ferry bake` on eight cores. At that rate 1.5 TB takes
half a day. The client parsed every mesh four times and decoded every image twice, with six requests of 256 KB in flight, and a push
after any edit read everything again. A scene's id must not depend on the number of readers, or on what was pushed before.

## The options

These were compared on paper, and only the last was built.

| | Why not |
|---|---|
| Readers share the images, and one reads all geometry | At 1.4 µs a triangle, the 350 M triangles of a 100 GB scene take eight cores a minute, at every push. |
| Readers upload the files, and workers decode and shuffle them | The farm must keep the source, and must run every image parser on clients' bytes. Many images are functions of several files. |
| A cell's key is the list of files that overlap it | It saves a pass, but an edit to one corner of a large file bakes all its cells again. |
| Summaries in a cache on the reader's disk | A scheduler puts readers on other machines each time, and they still need a way to talk. |
| **Summaries in a cache on the workers** | |

A survey is a union of bounds, a sample is a union of the lowest ranks, and a cell's digest is a sum, so each can be put together from files
in any order. A file's sums are keyed by just the planes that cross its bounds, so an edit elsewhere leaves them valid. The light table is not
of that kind, and so meshes that glow are read at every push. The code is `src/bake/plan/` and `src/client/bake/`.

## What else it took

- **An image is decoded once.** Its key needs its texels, so a new file is sent without first asking whether the farm has it. A mark in
  the cache stops a file that was only touched from being sent again.
- **An image is baked beside a cell that uses it,** which is where it will be kept. For a scene of 958 MB, the workers copied 0.99 GB. Baked
  anywhere else, each image is copied twice and stored three times.
- **A share's summaries are also stored as one bundle.** Without that, each of 16 readers looked up all 9,191 files of a scene, in each step. A push
  that had nothing to send took 16 s, and with bundles 9 s, in one run each of all 16 on one overloaded machine.
- **Readers wait for each other, but not for ever.** A scheduler may never run all of them at once, so a silent reader's share is taken over.
- **A stamp has the inode and the time of the last status change,** or an edit that sets the modification time back would give an old scene
  with no warning. Copies on several machines cannot have those alike, so leaving them out is an option, `--copies`.

## What failed

The first fault test that killed a worker hung. That worker had the shard with the round's orders, so the readers waited for the orders and the
driver for the readers. The driver now writes them again every two seconds while it waits.

## On real machines

`bench/ingest.py`, on virtual machines of eight cores whose traffic passes through tunnels that use those cores. Each worker has a machine, and so
has each reader. Times run until both copies are on disk. **Each figure is one run.**

The first try (e148c5a) had six workers and two gateways, and missed every target but two:

| | Source | Seconds | MB/s | A reader's CPU s |
|---|---|---|---|---|
| Four readers | 12 GB | 83 | 145 | 74 to 92 |
| One reader | 6.7 GB | 60 | 111 | 167 |
| `ferry bake` there, which gave the same id | 6.7 GB | 33 | 200 | 244 |
| The largest texture changed, of 8,192 x 8,192 | | 18 | | |
| The largest mesh changed | | 5 | | |
| A quarter of the textures changed, beside frames | 3.2 GB | 68 | 47 | |

Frames that took 5.4 s alone took 5.2 to 6.9 s beside that push, with a median of 5.5; two of twelve were over 20% slower. The bake of 8.6 GB took 10.6 GB of disk at its most.

We had guessed that the readers' cores would be the limit, and they were mostly idle. The workers made the second copy with two blobs at a time, and
one chunk of each, so the two disks and the link took turns. Now a worker that traces nothing copies up to eight blobs at a time, with four chunks of each in flight.

The full run (ce376fb) had that change, 28 workers, and a gateway on each worker's machine:

| | Source | Seconds | Of which the second copy | MB/s | Target |
|---|---|---|---|---|---|
| 16 readers | 100 GB in 3,577 files | 125 | 79 | 804 | 2,000: **missed** |
| One reader | 6.7 GB | 40 | 13 | 166 | 200, and no slower than a bake: **missed** |
| `ferry bake` on such a machine, which gave the same id | 6.7 GB | 27 | | 246 | |
| The largest texture changed, of 8,192 x 8,192, with 16 readers | 100 GB | 22 | 7.5 | | 15 s: **missed** |
| The largest mesh changed | 100 GB | 12 | 3.4 | | 15 s: met |

Until the second copy began, 16 readers ran at 2.2 GB/s, and one at 245 MB/s, which is the speed of the bake. So the second copy is now most of the shortfall. It moved
about 5 GB to the average worker in 79 s, or 64 MB/s, which is no better than we took it to be before. We have no profile of that phase, and so do not know whether the wider
window helped. One suspect is that regions are dealt by their geometry alone, so that the worker with the most textures ends last. Another is that a worker's four disk threads
flush each megabyte and read each blob back. A large image is decoded by one thread and baked by one, which is the rest of the 22 s.

**For 1.5 TB, this is a projection.** At the rate of the full run it would take 31 minutes, but such a farm has no room for it. On 200 machines each would get about twice as much
to copy as here, in 3 minutes. If 16 readers and 28 gateways keep their 2.2 GB/s, reading takes 11.5, and the whole about 14 minutes. No push of source files has been tried on more than 28 workers.

## Not done

The second copy starts only when the whole scene is baked, because the leader places regions from the index. Making it while the rest is read would hide much of it.

USD geometry comes from one translator in one stream, so every reader translates the whole stage. Skipping a payload would need a stamp for
every layer that has an opinion on it, and a summary of its materials, instances and lights as well as of its triangles.

## The disk of a local bake

A bake kept each triangle on disk in 128 bytes, and freed nothing until the end, so it needed 4.4 times the 38 bytes that a triangle bakes to.
PLY files are now read twice, so their triangles are never spilled in double precision, and the disk can be checked first. Batches leave out
the fields that all their records share, and cells are freed as their regions are written. Large glTF primitives are treated as PLY files are.

That left 80 bytes a triangle, which we took to be enough. But a large PLY file is itself spilled while it is read, and 2 M triangles in two files
peaked at 2.95 to 3.04 times their baked size. Writing only full batches changed nothing. So a batch now names in one byte any word that it has just
seen, as most of a shared corner's are. The peak is 1.75 times, for 20% more CPU time in a bake that has no textures. Faces in random order share
nothing within a batch, and should still need about three times; that was not measured.
