# Retries can swamp a store that serves very few calls, and the frame never starts

**Status:** open. **Kind:** hang. **Reproductions:** `simulator.SmallStore.EmptyWorkersDoNotRepeatTheReadsThatItIsStillServing`, with a `kServiceTime` of 200 ms.

**How it showed.** In the simulator, 32 empty workers fetched a scene from a store that serves five calls a second. They read 106 of 154 blobs, and no more in twenty minutes. The store's queue grew by 10 s each minute, and the job said that the store gave no answer.

**Found by.** An independent tester of [the fix for repeated first reads](first-reads-of-the-store-are-repeated.md).

**Cause.** From reading the code: once the store's queue is longer than a call's deadline, every call fails, and each worker goes on asking for the marker, the probe and a trial at a steady rate. The simulated store also serves calls whose senders have given up, so the queue never empties if those rates add up to more than it serves.

**Fix.** None yet. The calls that a node repeats after a timeout should come ever less often. That would delay the end of an ordinary outage, so it must be weighed against the tests of those. Until then, stop some workers.

**Test.** None.

**Cost.** None.

**Attempts to break it.** None.
