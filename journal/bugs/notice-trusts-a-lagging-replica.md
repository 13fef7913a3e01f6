# A worker that was sent SIGTERM trusted a store that had failed over to a replica a few seconds behind

**Status:** fixed. **Kind:** lost data. **Reproductions:** the tests below.

**How it showed.** In the simulator, the store lost an image but kept the latest probe. Three of four workers got notice, were let go, and took the last copies of some tiles.

**Found by.** An independent tester of the operator's tools, while mending [the same in drains](drain-trusts-a-lagging-replica.md).

**Cause.** A handover relied on the last listing, which may be an hour old.

**Fix.** A worker that is leaving relies on the store's copy only if the leader has seen it there since the worker began to leave. The leader looks for just the blobs and images that would otherwise be short of copies (`coordinator/drain/last_copy_search.h`).
It uses the code that looks for a push's blobs, and the code that lists an open job's packs. What is missing is stored again and handed over by the usual repairs.

| Option | For | Against |
|---|---|---|
| Wait for a whole listing, as drains did | It is the least code | Every SIGTERM lists the whole store, and a listing that outlasts the notice protects nothing |
| Hand over every last copy without regard to the store | It needs no call to the store | The disks are caches, so a farm that shrinks would copy them all onto the few that stay, and each worker would take its whole notice |
| **Look for just the last copies, and hand them over too if that takes 3 s** | The cost follows what the worker leaves, and a slow store is no risk | It needs both mechanisms |

Drains now go by the same rule. So their own listing, the second that they waited after it, and their special case for a new leader are gone.

When all the workers are stopped together, none can inherit, and they used to go at once. They now wait for the same search, and put back what is missing, as long as the store works. They do not wait for unfinished tiles.

A store that loses an object after the search has found it is not noticed until the next listing, as with any object that no worker has.

**Test.** `simulator.LaggingReplica.WorkersWithNoticeDoNotRelyOnIt`, which was an expected failure, and `simulator.NoticeWithAStore.*`. Four of those were seen to fail when the last listing was trusted.
`system.notice_with_a_store.LostObjects` does the same with real processes, and fails with release 0.2.0.

**Cost.** A worker that has last copies, or tiles of an open job, waits for a few listings. With a folder store and a scene of 10 MB, three of four workers took 0.67 to 0.69 s to stop, against 0.25 to 0.27 s, and all four took 0.74 to 0.76 s, against 0.05 s (three runs each).

**Attempts to break it.** An independent tester deleted half or all of a folder store's objects, and then stopped four workers and emptied their disks: together, 0.4 s apart, one after another, after two drains, and with 150 finished jobs. Every image and the scene were whole afterwards. Stopping all four just as the leader was killed [lost the scene](new-leader-lets-the-last-workers-go.md), which is now fixed. Workers that were stopped together took 0.6 to 1.5 s, and those that followed another took about 10 s, since they wait for its return.
