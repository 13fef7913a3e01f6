# Workers with notice left with every last copy just before their replacements came

**Status:** fixed. **Kind:** lost data. **Reproductions:** `core/workers_with_notice_miss_an_heir_that_comes_in_time`.

**How it showed.** On a farm with no store, all workers were sent SIGTERM with 25 s of notice, and new ones started 2 s later. The old ones had ended already. The scene was lost with their disks, and an acknowledged job never ended.

**Found by.** An independent tester, who checked [the argument that no handover can help](restart-by-sigterm-loses-regions.md) when every worker has notice.

**Cause.** The leader released such workers as soon as no known worker could inherit. The argument overlooked workers that the farm has yet to hear of.

**Fix.** Without a store nobody is released: a worker with notice is leaving, whoever stays, and goes when its copies are elsewhere or its notice ends.

**Test.** `simulator.Departures.IfAllGoTheyWaitForTheWorkersThatReplaceThem` and `SoTheyDoInMidFrame`.
Three tests demanded that all go at once: `Departures.NoWorkerWaitsIfItGoesAloneOrIfAllGo`, and two of `Succession`. They now demand the opposite.

**Cost.** Stopping all the workers of such a farm by SIGTERM, as `systemctl stop` does, takes their notice. So does restarting its only worker. `farm down`, SIGINT and a second signal do not wait.
If no worker comes within the notice, the last copies stay on the leaving disks, since there is no other disk.

**Attempts to break it.** An independent tester ran `farm up` 3 s into the notice of all workers, and got a whole farm that still had its scene. Nothing else was tried.
