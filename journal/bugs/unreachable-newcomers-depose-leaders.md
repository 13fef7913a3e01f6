# Workers that no coordinator could reach deposed every leader

**Status:** fixed. **Kind:** lost data. **Reproductions:** `coordinator/unreachable_newcomers_depose_leaders`.

**How it showed.** Five workers with a wrong `--advertise` joined four. There was an election every 6 s, no drain ended, and no lost copy was made again. The doctor said only that they were down.

**Found by.** An independent tester of the coordinators, on the real programs.

**Cause.** A standby took over for workers that had no leader, without knowing whether it could reach them itself.

**Fix.** A standby sends a padded greeting to a worker that has had no leader for 3 s, and counts it only while its heartbeats say that this came. A probe would not do, since a wrong address may be another worker's.
The leader's count leaves out workers that no leader has ever reached, so they do not protect a bad leader either. `status` and the doctor say that they cannot be reached.

**Test.** `Departures.NewcomersThatNoCoordinatorReachesDeposeNoLeader`.

**Cost.** A field in the heartbeat, and 32 KB in 10 s for each worker that has no leader.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).
