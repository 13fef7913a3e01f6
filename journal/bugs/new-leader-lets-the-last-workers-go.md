# A new leader let the last workers go with what the store had lost

**Status:** fixed. **Kind:** lost data. **Reproductions:** its tests.

**How it showed.** Half of a folder store's objects were deleted unnoticed. The leader was killed, and all four workers were sent SIGTERM at that moment. They went 50 ms after the standby took over, and the scene was lost with their disks.
With no election, or with one a moment later, the same workers put everything back.

**Found by.** An independent tester of [the search for a leaving worker's last copies](notice-trusts-a-lagging-replica.md), on real processes. The simulator then showed the second cause.

**Cause.** There were two.

- The last workers are let go at once if the store does not work. A leader's first tick judged the workers before it noted that the store works, and a standby that has already heard every worker answers them in that same tick.
- The last workers waited only for blobs that the leader's catalog of the store had, or that were on their way there. A new leader's first listing lacks whatever the store has lost. So the count was zero until another part of the leader asked for those blobs, and the workers could go in between.

**Fix.** The store's state is noted before the workers are judged. And the last workers wait for every blob that belongs in the store, which the holds on that blob tell, whatever the catalog has yet heard of.

**Test.** `simulator.NoticeDuringAnElection`, with stores of four speeds. With only the second cause mended, `NorDoesAStandbyLetThemGoAsItTakesOver` failed under three of four timings. With neither mended, `TheLastWorkersStoreAgainWhatTheStoreHasLost` failed for the two slower stores under all four.

**Cost.** Four bytes for each held blob. The last workers no longer wait for a sky that only a transient job uses.

**Attempts to break it.** An independent tester deleted all of a folder store's data and stopped four real workers while the leader was killed, was frozen, was killed twice, or was absent for 1 s and for 8 s. Everything was put back. Workers that had just been restarted, and a store that was just back from an outage, [lost the scene](last-workers-give-up-on-a-troubled-store.md), which is now fixed.
