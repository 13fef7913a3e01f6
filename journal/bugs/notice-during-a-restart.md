# Workers with notice left at once if the last one was restarting

**Status:** fixed. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** Four workers of five were sent SIGTERM while the fifth was down for a second. They ended after 0.3 s of their 25, and took 106 regions and 16 tiles with them.

**Found by.** The independent check of the promises.

**Cause.** A worker with notice may go at once if nobody stays, and only workers that were up counted as staying.

**Fix.** One that is briefly down counts too, unless it had notice or said goodbye.

**Test.** `Departures.WorkersWithNoticeWaitForALastOneThatIsRestarting`.

**Cost.** If all workers get SIGTERM just after one has died, they end up to 10 s later.

**Attempts to break it.** A last worker that is restarted by SIGTERM looked like one that had gone for good, and [was not waited for](restart-by-sigterm-loses-regions.md).
