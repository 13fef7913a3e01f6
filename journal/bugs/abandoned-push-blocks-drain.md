# An abandoned push held up a drain

**Status:** fixed. **Kind:** hang. **Reproductions:** `promises/abandoned-push-blocks-drain`.

**How it showed.** After a push was killed half-way, a drain waited for its blobs, and would have done so for a day.

**Found by.** The independent review of 50a9a74 that covered the promises.

**Cause.** Such a scene is never repaired, yet its blobs counted as needed.

**Fix.** While a worker is leaving, such a scene is repaired like any other, as far as it has come. So the drain ends when two others have what the worker had.

**Test.** `test_copies.Pushes.test_a_push_that_was_abandoned_holds_up_no_drain`, which was seen to fail without the fix.

**Cost.** While a drained worker is up, a push makes its second copies as it goes.

**Attempts to break it.** An independent review of a first fix, which had drains ignore such a scene, found nothing. A second found that this weakened the promise
that a drained worker has nothing that two others lack, whose only exception is an unfinished bake. The test now checks that too, and was seen to fail with the first fix.
A third drained two of four workers beside an abandoned push, while leaders were killed. Two others had all of their blobs, the push was resumed, and the frame was right without them.
