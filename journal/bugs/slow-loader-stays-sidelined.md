# A worker that was only slow to load a job got none of its work afterwards

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its tests; it was found by reading.

**How it showed.** If a job [got nowhere](job-gets-nowhere.md) for 30 s while a worker was still loading it, that worker got no rays or
tiles, of any job, for as long as that job was traced.

**Found by.** An independent reviewer, in an attempt to break [another fix](job-gets-nowhere.md).

**Cause.** The leader never took its blame back. And its limit of half of the workers was for each time that it blamed some, so in time
it could relieve them all.

**Fix.** A worker gets work again when its trouble ends. Some troubles end only for lack of work, so one that comes back is acted on at
once, and for twice as long each time. At most half of the workers are relieved for a job at any time.

**Test.** `coordinator.StallWatchTest.AWorkerThatWasSlowToLoadGetsWorkOnceItHasLoaded`,
`AWorkerWhoseTroubleComesBackWithItsWorkIsRelievedForLongerAndLonger` and `WorkersThatHaveTroubleInTurnAreNotAllRelieved`. All were seen
to fail without the fix.

**Cost.** A worker that really loses every ray is tried again after 30 s, and then ever more seldom. Each try throws away some work in hand.

**Attempts to break it.** An independent review read the change, and ran 100 new seeds with outcasts, cuts, slow workers and slow or
hung disks. None failed. It did not try a real farm.
