# Knowing where blobs are, without a census

**Topic:** Storage and memory. **Question:** How does the leader know where blobs are? **Answer:** It follows each worker's changes, a page at a time. **Key number:** It replaced a census that took 1.1 s of the leader's loop at 1,000 workers

**Decision.** The leader follows each worker's blobs as pages of changes, at its own pace, and a request asks only the
holders of the blobs in question.
**Date:** 2027-01-05. **Status:** in use since 60a49dd.
[docs/protocol.md](../docs/protocol/data.md#where-blobs-are) describes it.

## The problem

The leader learned of copies in only one way: a census, in which every worker listed every blob. A review of 1b1c61a measured
one census of the studio's 365,000 blobs at 0.2 to 0.4 s of the leader's loop and 13 to 18 MB with 400 workers, and at 1.1 s with
1,000. A census also waited up to 3 s for the slowest worker. One ran for every submit that brought an image, for every request
of a push or a generate, and whenever a worker's fetch had failed. While the 1.5 TB harbor was generated, the leader's loop used a
whole core, and it was deposed twice.

Three more things took time in proportion to all blobs, each in one callback: a sweep of the garbage collector, holding or
releasing a scene's blobs, and working out what a push still needs.

## Options

Only the last was built. The others were rejected by argument.

| | Why not |
|---|---|
| Ask all workers, but only about the ids in question | A push asks about 365,000 ids. Even a submit would make 1,000 calls and wait for the slowest. |
| Put the changes in heartbeats | The workers would set the pace. After an election a thousand of them would each send everything at once, and the leader could only drop reports and have them sent again. |
| Let the leader note each write that it hears of | Such a note is not ordered with the worker's other messages, so it could bring back a copy that had just been deleted, for good. |
| **A heartbeat carries a count of changes, and the leader fetches them** | It costs one more round trip after an upload, and the directory is a heartbeat behind. |

Since the directory is behind, nothing that must be safe rests on it. A submit has two holders vouch for each image. A scene is
held on the workers' reports, as before. A drain first makes every worker withdraw its offer to the collector and report its changes.

Asking takes time, and that let in a bug. A submit checked that two workers could write, and then waited for the holders. If one of
a farm's two workers died meanwhile, one copy counted as enough, and the job was acknowledged. One simulator seed in 300 found it, and the check
is now made again after the wait (`test_lost_shot.py`).

## What a tick may do

| Work | Bound in a tick of 20 ms |
|---|---|
| Taking in changes | About 16,000 ids; a call counts as 64 |
| Looking up a push's blobs, or scanning the table for a drain or after a restart | About 16,000 blobs |
| Holding or releasing a scene's blobs | 4,096. Until that is over, every blob counts as held |
| Garbage collection | One worker is asked, for 2,048 ids |
| Checking the copies of shots | 256 |

Placing a scene and listing what a push wants run on another thread, from a snapshot. The table has 256 shards, so that no rehash
is large, and a worker that restarts is forgotten by raising a generation number.

`BlobDirectory.NoTickOfTheLeaderGrowsWithTheBlobs` runs the real parts with 1,000 workers and 400,000 blobs in two copies, through a
first listing, a push, a restart, a drain and the collection of the whole scene. That is over 3 million steps, and no tick may
have more than 45,000. [bounded-leader.md](bounded-leader.md) has the times.

## What changed in the collector

A sweep used to compare all workers' lists at once, and a copy was surplus if two others were *wanted by their plans*. No plan wants
a job's shot any more ([shots-on-disk.md](shots-on-disk.md)), so the rule is now that two other holders vouch for the blob after
the offer. To vouch withdraws one's own offer, so two copies cannot go on each other's word.

That rule was safe but could stall. With three spare copies and a slow network, each worker's vouching withdrew its own offer, in
every sweep, and none was deleted. `BlobGc.OfThreeSpareCopiesJustOneGoes` found this at its first run. The collector now judges a
blob for one worker at a time.

The planted bugs are caught about as often as before. Of 150 seeds, 4 catch a blob that stays on offer after it is vouched for, 6 a submit that
holds nothing, and 124 a copy that is taken for surplus beside one other. Three of 600 catch a scene that holds nothing.

## What is left

- A push of the studio's scene looks up all its blobs in each request, which takes half a second of ticks, and then
  more on the other thread. A request is answered with 8,192 blobs to send, so this is small beside the upload.
- After an election, a request about a blob that the directory does not know yet waits for the first listing, about a second.
- The harbor is still generated by a mechanism of its own (`HarborBuilder`, `PartMaker`), and not as tasks of a bake. A part needs
  48 MB, and a worker of 96 MB lends a task 20 MB, so parts would need a rule of their own for memory. That was not tried.
