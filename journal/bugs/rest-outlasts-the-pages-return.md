# Frames went on resting in an outage, though the workers with their pages were back

**Status:** fixed. **Kind:** hang. **Reproductions:** `core/rest_outlasts_the_pages_return`.

**How it showed.** The store was down, and four frames lacked texture pages that only two stopped workers had. Those were started again, and the farm then stood idle for 160 s. No release has this bug.

**Found by.** An independent tester of [the rests in an outage](frames-without-pages-hold-the-farm.md), which caused it.

**Cause.** Such a rest ended only with its time, which is three minutes and then twice as long, or with the outage.

**Fix.** It also ends when a worker is up that was down when it began. That rest does not count toward the doubling, so a job that still lacks pages makes way as soon as it did before.

**Test.** `coordinator.StallWatchInAnOutage.AJobTriesAgainWhenAWorkerReturnsAndSoonMakesWayIfThatIsNoHelp`, which was seen to fail without the fix.

**Cost.** Each return of a worker lets the resting jobs be in the way again, for 5 s at first. Pages that come in another way, as by a push, still wait for the rest's end.

**Attempts to break it.** An independent tester reports: A worker without the pages came and went twice in an outage, and then those with them returned 10 s apart; the frames ended, and the one compared was exact.
