# A frame whose units were slow had them thrown away again and again

**Status:** fixed. **Kind:** hang. **Reproductions:** `ferry_simulator --seed 92004875 --tight`, at an earlier commit.

**How it showed.** A job stood at 44% for two minutes, in which its workers finished 5,000 paths, though only 1,400 were left.

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** No unit ended within 30 s, so the leader took the job for one that [gets nowhere](job-gets-nowhere.md), and moved its tiles to
other keepers. That threw away the finished pieces, and so did each later move. The waits double, so the job would have ended at last.

**Fix.** While no worker reports trouble and pieces are being finished, tiles stay with their keepers. That ends once the pieces come to twice
the work that is left, since they are then being traced over and over.

**Test.** `coordinator.StallWatchTest.LeavesATileWhosePiecesAreBeingFinishedUnlessTheyNeverAddUp`, which was seen to fail without the fix.

**Cost.** A keeper that loses its finished pieces, and reports no trouble, is found later.

**Attempts to break it.** An independent review looked for a stuck job that is now never blamed, and found none by reading. The excuse
lasts only while a piece ends every 30 s, and each piece uses up some of an allowance that only progress renews. 100 new seeds of `--tight` passed.
