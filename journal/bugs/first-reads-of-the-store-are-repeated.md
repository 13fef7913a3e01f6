# New workers repeated their first reads of a small store

**Status:** fixed. **Kind:** slowness. **Reproductions:** its test.

**How it showed.** 32 empty workers made about 205 reads for 154 blobs, from a store that serves ten calls a second. The frame missed its test's limit in 12 of 40 timings.

**Found by.** The simulator, under [other timings](../streams-of-chance.md).

**Cause.** A read is made a second time once it has taken 5 s and three times as long as the node's last. A node's first reads have no last one to go by, and they also wait for the read of the marker, so they pass through the store's queue twice.

**Fix.** Until one of its reads has succeeded, a node waits for 10 s.

**Test.** `simulator.SmallStore.EmptyWorkersDoNotRepeatTheReadsThatItIsStillServing`, which now counts the reads, and was seen to fail without the fix.

**Cost.** If all of a node's first reads hang, it tries again after 10 s and not 5.

**Attempts to break it.** An independent tester varied the farm and the store in the simulator. Of 154 blobs, one was read twice with 8 workers at 10 and at 2.5 calls a second, and with 32 workers at 20. With 48 workers at 10, 48 were, and the frame took four times the least.
With 32 workers at 5 calls a second, [the frame never started](retries-swamp-a-tiny-store.md).
