# Repairs stood still for 20 s after both holders of a blob had gone

**Status:** fixed. **Kind:** hang. **Reproductions:** its test.

**How it showed.** Both holders of a blob were forgotten, and when one returned, the repairs went on only after 20 s.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** A worker hangs up on a peer that goes down, which fails its calls at once. But a fetch then went on to the next holder in its list, or to the same one after a
failed referral, although that was down too. One that is frozen or cut off costs the whole timeout of a chunk, and the worker's round of repairs waits for each of its fetches.

**Fix.** A fetch passes over any holder that is not up when its turn comes.

**Test.** `worker.BlobFetcherTest.HoldersThatGoDownDuringAFetchAreNotWaitedFor`, which was seen to fail without the fix. The first sighting left no log, so it may have had another cause. Four runs on a
real farm, in which the holders went before any fetch began, did not show the stall.

**Cost.** A fetch from a worker that has joined so lately that the plan does not have it yet is repeated a second later.

**Attempts to break it.** An independent review read the change, and ran 100 seeds with lost regions, paused workers and drains. None failed.
