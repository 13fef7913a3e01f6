# Workers that come and go

**Topic:** The control plane and faults. **Question:** How do workers join and leave? **Answer:** A newcomer takes runs of regions from the others. A drain reuses the ordinary repairs. **Key number:** Stopping a drained worker retried no path

**Decision.** A worker that joins takes runs of regions from the others. A drain stops counting a worker's copies, and the ordinary
repairs do the rest.
**Date:** 2027-01-04. **Status:** in use, with the changes below.

**Since this was written,** the census has been replaced by a directory ([blob-directory.md](blob-directory.md)), and a lost
worker now costs only the unfinished pixels of some attempts ([lost-rays.md](lost-rays.md)).

A worker that joined got a patch of the frame, but no region until some other worker was lost. Second copies and
stand-ins were dealt evenly, whatever a worker's size, and so were a generated harbor's parts. Nothing could leave the membership.

**A newcomer's part.** Cutting the runs afresh would keep each worker's regions together, but shifts every boundary. Taking
a run from the end of each worker's regions moves only what the newcomer gets. Only that was built. The leader has no
regions' sizes at hand, so it counts them, and acts only for a worker with under half its share.

Three workers of 1 thread and 128 MB were tracing a 63 MB harbor, on one busy machine, when one of 3 threads and 384 MB joined:

| | The newcomer | The others |
|---|---|---|
| On disk after 4 s | 63.5 MB | 43 to 44 MB, as before; their spare copies wait for the collector |
| Rays in 10 s | 13.0 M | 4.1, 4.2 and 6.1 M |

None was called slow. One that was then stopped for 90 ms in every 100 was named after 3.9 s.

**A drain** moves nothing itself. The worker's copies stop counting, and the repairs that exist do the rest. On that farm
it took 0.9 s, and SIGTERM showed in `status` after 42 ms. Every worker abandons its attempts when any other goes, so
the list of live workers now says who is drained. Stopping the drained worker retried no path; stopping it undrained retried 125,440.

**What the simulator found** (`--wrangler`; 5 of 500 seeds failed, and then 2 of 600):

- A drain that never ended. Repairs were looked at again only for a region short of copies. With a draining holder and another
  that had just gone down, it was not short.
- Another: the reports of workers that were down counted as regions still to copy.
- "Safe to stop" with the last copy of a blob. Workers report whole regions, and this one had part of one. The last word now
  goes to a census of blobs.
- The same, twice, on failing disks. A worker stops listing a blob that it cannot read, though it may read it again later. The
  census now has those too.

After that, seeds 1 to 800 passed.

**Numbers.** Never reusing one is plainly safe, but a farm of changing names would run out at 8,192, and the relay grid
would fill with holes. A forgotten worker leaves its record behind, and the heir counts sessions on from it. Nobody can tell
that from a restart with an empty disk, which was already tested.

## Found later

Other seeds, at 29d0e2f, found two more. A draining worker that restarted before it was seen to be down was called drained at once:
the leader had dropped its list of blobs, and took that for having none. Now it must have answered a census since it started. And a job that
was resumed was queued for a moment with no reason. Seeds 20001 to 20900 then passed.

## Dealing a disk's room once (2027-01-05)

Copies of scenes filled small disks. Stand-ins were chosen by memory alone, so a drain sent a worker with a 24 MB disk more
than it had while three others had 50 GB. And each scene levelled its shares against the same figure of free space, so a
newcomer with 31 MB free was given about 25 MB twice in two seconds.

The leader now keeps one sum for each worker: the regions that it has been told to hold and has not reported, over all scenes.
The sum changes with each move and report, so it adds no pass over the regions. Levelling stops when the free space less that
sum reaches the reserve. A stand-in is drawn from the workers that are above the reserve; if there is none, the one with most
room is taken, because a second copy matters more. A worker subtracts the blobs that it has stored since it last measured
its disk, and measures it even when the probe fails, which had frozen the figure of a full disk.

The sum is an estimate. It takes every region at its scene's average size, it leaves out the index and images that every
worker keeps, and workers that share a volume are counted apart. The reserve has to cover those errors. If no disk at all has
room for a repair, the disks still fill.
