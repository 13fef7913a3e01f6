# The light cache on the farm

**Topic:** Sharing the farm. **Question:** How do 400 workers turn their training tiles into one table, exactly and under faults? **Answer:** They fold it by shards along the relay grid, in calls that are pure functions, and whatever is lost is made again. **Key number:** 0.55 s from the training's last ray until all of 400 simulated workers trace the frame

**Decision:** the training is a stage of its job, with one copy of each tile. The workers fold the tiles by shards, and the table is a blob that the farm keeps but can do without. **Date:** 2027-01-10. **Status:** in use.
[light-cache](light-cache.md) has the cache itself, and [the protocol](../docs/protocol/jobs.md#the-light-cache) has the steps.

## The problem

A 4K frame's training has 4.2 million paths. On 400 workers each has about 10,000 of them, and a worker's paths seldom share a cell, since they land all over the scene. So a worker's own sums are hardly smaller
than its records, at about 30 bytes a path. That is some 120 MB in all, of which the table keeps 2.5 to 6 MB. A machine's port moves 100 to 180 MB/s, and a worker may have 96 MB of memory. The artist waits for all of this.

**The limit,** computed for 400 workers, eight to a machine, at 150 MB/s:

| Step | Least time |
|---|---|
| Each record crosses the network twice, which is 5 MB for each machine | 0.03 s |
| Five round trips: the report, three levels of calls, and the plan | 0.01 s |
| One worker sorts and writes 100,000 to 260,000 cells (an estimate) | 0.03 s |
| A table of 5 MB goes down a binary tree, so each port sends it twice | 0.07 s |
| All | About 0.15 s |

## The options for the fold

Only the last was built. The figures of the others are computed.

| Option | Against |
|---|---|
| One worker, or the leader, reads every tile | It takes in over 250 MB of tile states, which is 2 s at its port |
| Each keeper sums its tiles, and one worker adds those | 120 MB, and 0.8 s |
| A tree of sums | The sums hardly shrink on the way up, and the top must hold every cell, even those with too few paths |
| Keepers push shards to their owners as tiles finish | It overlaps the training. But an owner then has state that is lost with it, and a tile that is traced twice must be counted once |
| **Shards are pulled along the relay grid** | The fold begins only when the last tile is there |

A call names some tiles, a shard and a first place, and its answer depends on nothing else. So there is no state to recover, and a fold that fails is just ordered again. The calls follow rows and columns of the grid, whose
links exist already. Sparse cells are dropped by the shard's owner, so the maker takes in only about twice the table.

**Memory** ([linear-fold](linear-fold.md) has what a keeper does when its cells do not fit). Cells stay encoded while they are merged, at about 30 bytes each in place of 120. Any list ends at the place where it fills its room, and the maker then asks for the rest. That needs no estimate of the number of cells.
Shards go by remainders and pages by ranges. If shards were ranges too, a small keeper would have to read its tiles again for each shard.

## The table is not precious

The first design recorded the table's id before the frame's first count. But the table is a pure function of the job, so the frame does not wait for etcd, and a backup does not wait for the table. It is still copied and stored like a
shot's image, so that `refine` and `verify` usually find it. If it is lost, the job is trained again and must get the same id.

The training's tiles are as large as the frame's, so they are deleted when the frame begins. `verify` needs them, and the blob therefore ends with a digest of each: 32 KB for a 4K frame. A tile that is traced again in one process
must have that digest. This checks the very tiles that went into the table. It does not check the additions, which `--train` does.

## Kept hits

A trail may have been written by a frame with another table, or by a draft with none. So a relit vertex looks its cell up again, and leaves the trail if it is cut. Nothing else in a path's rays depends on the table, so
`terms_of_trails` needs no new term. It was not derived from the shot's list of keys: `view_key` already counts any new key as a new view, and `every_edit_test.cpp` tries each key against both. Trainings keep no hits.

## Stages share their lights

Each stage used to parse the shot, build its lights and rules, and hash every light for the key of its view. At the studio's size, workers began to trace `street` after 1.0 s, where other shots took 0.3 s. A stage now hands its
parsed shot and its `FrameCore` to the next, and only the frame makes a key. The core is built from the job's own shot, because the layers decide how light groups are numbered.

## Which frames get a pilot

A job had no pilot if its scene's mean cost made it brief. But a path of `fur` costs about ten times one of `waterfront`, and on 1,600 threads any working frame is brief by the usual cost. Those are the frames that showed nothing for 25 s.
A frame is now spared its pilot only if the last frame of the same view shows it to be brief, or if it is a brief draft of up to 17 million paths. The first version had no exception for drafts. On 100 simulated workers the pilot then
took 0.06 s of a first draft's 1.13 s, and later drafts took 0.45 to 0.60 s.

Clients also heard of a pilot only when their long poll ran out, which takes up to 0.4 s. The job's record is now written when the pilot is whole, and that ends the poll.

## Figures

The machine had three to four times as many busy threads as cores throughout, and each figure is from one run unless it lists more. All but the last row are from before the cache learned the odds of lights.

| | Result |
|---|---|
| `ferry_load_simulator --light-cache --spp 7 --no-textures waterfront`: 400 cold workers, a table of 5 MB | The pilot after 0.19 s, the cache after 2.54 s, the frame after 4.06 s |
| In that run, from the training's last ray until every worker traces the frame | 0.55 s |
| The fold alone, in a like run with textures | 0.12 s. The simulator charges for its messages, and not for its additions |
| Four real workers of 512 MB, `market` of a 100 MB harbor, 4.2 million paths | The fold took 2.8 and 3.2 s, after a training of 24 s. The table had 2.5 MB, and a worker's peak was 85 MB |
| 50,000 lights on two workers, with a pilot: thread-seconds of loading in four jobs | 2.4 to 3.2 at 20354d84, and 1.7 to 2.2 with the shared core. The key of the view was dropped from early stages after that, and not timed |

So the handover takes nearly four times its limit. About 0.3 s of it is the table's way down the tree: a worker passes a blob on only in whole chunks of 1 MB, and the tree is nine deep.
On the four real workers a keeper had a million paths, and read its tiles twice, since their 3.3 MB of cells just passed its room. That room has since been raised by half, which was not timed.

## What is left

- Let a reader ask for smaller chunks, and for several at once. By the same arithmetic the table would then spread in about 0.1 s.
- On a small farm, let a keeper sum its tiles as they finish. That would take nearly all of the fold off the artist's wait.
- A crop of an unchanged shot trains again. Jobs could share a table by a hash of the scene and the training's shot.
- A job that waits behind four of its artist's own has no pilot until its turn.

## Wrong guesses

- The simulator was first told that a job with samples must have a cache. Two seeds in 40 broke that: a new leader recorded a whole frame before it had the cache's id. The image was right, and so the check went.
  It showed a real fault too. Such a job would have folded for ever if it had lost a tile, because a job that had ended took no cache.
- The first handover of lights moved from the stage's entry, which could then not be found and erased. Late rays of that stage stayed in the inbox, until the worker took no others. No plain seed showed it, and
  one in 30 with `--caches --janitor --wrangler` did.
