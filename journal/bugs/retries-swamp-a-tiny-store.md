# Retries can swamp a store that serves very few calls, and the frame never starts

**Status:** fixed. **Kind:** hang. **Reproductions:** its test.

**How it showed.** In the simulator, 32 empty workers fetched a scene from a store that serves five calls a second. They read 106 of 154 blobs, and no more in twenty minutes. The store's queue grew by 10 s each minute, and the job said that the store gave no answer.

**Found by.** An independent tester of [the fix for repeated first reads](first-reads-of-the-store-are-repeated.md).

**Cause.** A store that was only slow was taken for one in trouble, and was then tested at a steady rate: by each node's trial, by reads of the marker, and by the leader's probe, which made three calls a second. Once the queue was longer than a call's
deadline every call failed, and those tests alone came to six calls a second. The coordinators made over a quarter of them.

**Fix.** Each of those waits for at least three times as long as the store's latest answers have taken (`StoreLink::patience`). So the queue stays short of the deadline. An outage that follows prompt answers is handled as before.

**Test.** `simulator.SmallStore.EmptyWorkersRetriesDoNotSwampOneThatIsHalfAsFast`, which was seen to fail without the fix.

**Cost.** If a store answers slowly and then stops, its nodes may take up to a minute longer to notice that, or its return.

**Attempts to break it.** The test passes under 16 timings. Spacing only the trials and the marker's reads failed it. With the leader's probe spaced too, it failed under three of four other timings, since a slow read still brought on a trial.
A store that cannot answer one call from each worker within the deadline of 20 s should still be swamped, by arithmetic. That was not tried, and [the manual](../../docs/store.md) states the need.
