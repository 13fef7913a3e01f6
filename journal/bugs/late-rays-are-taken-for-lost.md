# While losses were reported all the time, rays that were only late were traced again and again

**Status:** fixed. **Kind:** hang. **Reproductions:** `tools/check_stand_in.py --size 1GB --shot market`, with 30 workers or more to a core.

**How it showed.** On an overloaded farm, a third or more of the paths in flight were traced again in every 20 s for a reported loss, and no piece was finished.

**Found by.** Runs of the stand-in, on hundreds of real workers.

**Cause.** After a report of a loss, a home restarted each attempt that was silent for 1 s. The time doubled only for that attempt, stopped at 16 s, and went back to 1 s
whenever a worker was down. If rays took longer than that, and reports kept coming, no attempt could end.

**Fix.** A home remembers the tickets that it gave up. If a result comes under one while its piece is still open, the restart was needless, and all that job's attempts get twice the time that
proved too short. The time is halved again only when a piece is finished. A farm whose lost rays are really lost behaves as before.

**Test.** `worker.HomeTest.LearnsToWaitForLateRaysThoughLossesAreReportedAllTheTime`, which was seen to fail without the fix.

**Cost.** For a while after rays have come late, a real loss is made good later, by up to twice their lateness. A home keeps up to 80 KB of tickets for each thread.

**Attempts to break it.** An independent review froze one worker of a real farm again and again, and then the whole farm. Both [made every later loss cost 20 s or more](frozen-worker-teaches-patience.md), which is fixed.
A second review found that `HomeTest` lost no assertion when its check of a prompt retry became a function.
