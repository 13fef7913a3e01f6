# The last workers left with the only copies while the store was down, and they still had notice

**Status:** fixed. **Kind:** lost data. **Reproductions:** `operator/last_workers_leave_during_a_stores_outage`.

**How it showed.** All workers were sent SIGTERM while the store was away. They left after 3 s of their 25. The store came back after 10 s without its data, and the scene and its finished image went with the workers' disks.

**Found by.** [The last fix of this kind](last-workers-give-up-on-a-troubled-store.md) left it as a cost. An independent tester of the operator's tools showed the loss on real processes.

**Cause.** The leader gave up on a store that it could not list, so that a farm would stop promptly. It also let go a worker that was not up within 3 s.

**Fix.** Both exceptions and their timer are gone: with a store, a last worker goes only when the Drainer says so, or its notice ends. An outage also voids what the search had seen in the store before it.

**Test.** `simulator.OutagesOfAnyAge/NoticeDuringAnOutage.*`, which was seen to fail without the fix.
`NoticeWithAStore.AFarmScalesToZeroThoughItsStoreHangs` demanded the bug: that the workers leave within 8 s. `TheLastWorkersUseAllTheirNoticeWhileTheStoreHangs` replaces it.

**Cost.** Stopping all workers by SIGTERM takes their whole notice if the store is down. `farm down`, SIGINT and a second signal do not wait. A store that loses an object after the search has found it, with no outage, is still not noticed before the next listing.

**Attempts to break it.** An independent tester had a folder store come back empty 12 s after SIGTERM: with an outage that had just begun, across an election, across a restart of both coordinators, and with one of the two workers killed. The scene and the image survived each time. If the store never came back the workers left after 25 s, and `farm down` took under 1 s.
The tester also found that the replaced test passed if only one worker waited. It now counts all four.
