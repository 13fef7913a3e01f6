# From the last tile to the file

**Topic:** Shading and lights. **Question:** Why does a denoised frame's client wait 6 s after the last tile? **Answer:** Not known. Its requests no longer wait for etcd, and a stall of small farms is gone, but 400 real workers gained little. **Key number:** The file still comes 4.9 to 6.7 s after the last tile

**Date:** 2027-01-10. **Status:** in use.

## The problem

On 400 workers of four threads, a denoised 4K frame of 64 samples ended after 4.2 and 4.7 s, and its file came 6.2 and 6.9 s later. The image had 920 blocks. A client [begins each block with one request and fetches it with another](denoising-on-the-farm.md), in 48 lanes, which makes 39 requests in a row.

## What was changed

The figures are of `ferry wait --denoise` for a 4K frame of the 100 MB harbor, on 16 local workers that had kept every block. So they cover everything but the denoising. A patch forced the wide farm's 920 blocks.
The machine's 32 cores had a load of 25 to 50. A slow etcd is one whose members were stopped for 40 ms in every 44. On the real farm, the write that starts a job had taken 30 to 135 ms.

| Seconds for each run | | With a slow etcd |
|---|---|---|
| Before | 40.5, 40.6 | Not run |
| No block is begun after its fetch | 2.7, 2.7, 2.8 | 4.8, 5.1, 5.4 |
| And the gateway does not wait for etcd (restarted, at a higher load) | 3.5, 3.5, 3.5 | 3.7, 3.8, 3.8 |

**A block could be begun after its fetch.** A lane begins a later block when it has fetched its own, and another lane could have overtaken it. The worker then held that block for 20 s, and with six such blocks it took no more.
With the 180 blocks that this farm really gets, by turns, a second fetch took 20.5, 20.6 and 2.1 s before, and 1.8, 2.1 and 2.1 s after. A farm with a denoiser for every two blocks begins them all first, so the wide farm did not suffer from this.

**The gateway asks the leader for the job's shot, and then for the block's tiles.** The second question never waited for etcd, since the tiles are final. The first did, although a shot cannot change. To keep shots in the gateway would also save the first question, but needs a cache that knows when a farm has been replaced.

**The lanes went by the blocks' numbers.** In a frame of 1920 x 1080 x 64, 14% of the blocks could begin at 82% of the samples, 31% at 91%, and 60% at 98%. But the lanes soon all waited for late blocks, and the client then had all its work to do at once. They now go in the order in which the blocks began. This was not timed, because it matters only where most blocks run at once.

The picture has the same bits as before.

## What is left

| For a 4K frame | CPU seconds |
|---|---|
| The denoisers, with 180 blocks; with 510 | 180; 287 |
| The client, which spends 44% on deflating the tiles, 13% on inflating them, and 12% on the format's filter | 7.5 |

A block takes a core about half a second, and twice that on a busy machine. The client's work takes eight cores a second or more. So the estimate for 400 workers is 2 to 3 s after the last tile. **The aim of 6 s for the whole frame is then still missed,** by up to 2 s.

These were not built, since only real machines could judge them:

- Blocks of four tiles in place of three. They are 510 requests of each kind and 28% fewer pixels, but each takes 30% longer.
- To give a late block to a second worker. The second needs a whole block's time too, so that gains only against a worker of under half the speed.

**Wrong guess:** that loading the library on a cold worker mattered. The second real frame waited only 0.5 s less than the first.

## A plain frame

On the real farm a plain frame's `wall_s` was 0.3 to 0.9 s more than its `done_s`. Its last fetch and its file took a median of under 0.1 s of that for a new seed or a draft. The client neither sleeps nor polls on this path.
The rest lies before the leader dates the job and after it dates the end: the scene's look-up, two synced copies of the shot, the record of the end, and the watch that reports it. Locally those took 0.05 to 0.08 s, and 0.15 to 0.44 s with the slow etcd.
All of those are the leader's, and none was changed. To watch the job during a fetch would save one read of etcd at most.

## On 400 workers

**The question,** written before the machines were started. The wait for etcd and the number of blocks in flight show only on a wide farm. At `wide`, does a denoised `waterfront` of 16 samples take 6 s?
The same run times `market` with the light cache after the fix of its last leak, whose aim is 10 s.

eeba8f38 ran on 400 workers of one thread, on 50 eight-core virtual machines, with TLS and no store. A cgroup held each worker to 3.5 GB. Every run is listed, and two crops of the last frame of each kind were exact.

| Frame | Wait, s | First picture, s |
|---|---|---|
| `waterfront`, cold | 28.2 | 1.0 |
| A new seed | 18.4, 16.6, 16.4 | 1.2, 0.8, 0.9 |
| The same seed | 14.4, 13.0, 12.1 | 0.9, 0.8, 1.1 |
| A draft | 1.2, 1.2, 1.1 | 0.8, 0.8, 0.8 |
| 16 samples, denoised | **13.2, 11.2, 11.6** | 1.0, 0.9, 1.1 |
| `market` | 78.4 | 0.5 |
| `market` again, with the light cache and 24 samples | **12.1, 13.8, 12.1** | 0.5, 1.7, 1.6 |
| `aerial`; `street`; `waterfront`, each after other views | 23.0; 20.2; 18.9 | 0.4; 0.5; 0.3 |

**Both aims are missed.** Tracing the denoised frame alone took 6.2 to 6.5 s, so no denoiser could meet 6 s on these machines. The cached frame spends 2.9 s on its training.

**Wrong guess: that etcd was most of the wait.** The file came 6.7, 4.9 and 5.4 s after the last tile, where the estimate was 2 to 3. This farm had 336 blocks, each on a worker of one thread that shares its machine with seven other denoisers.
So it cannot be compared with the studio's 920 blocks, and the changes' own gain on real machines is not known. Nothing recorded when each block began, ended and was fetched, which is the next thing to measure.
