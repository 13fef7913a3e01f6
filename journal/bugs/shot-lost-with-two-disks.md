# A shot is lost if both of its disks are

**Status:** not a bug. **Kind:** lost data. **Reproductions:** D8 of the ledger.

**How it showed.** With both copies of its shot deleted, an accepted job pauses until the same submit is made again.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** Two disks were lost before a repair, which starts as soon as one is. The promise is for one, and any number of copies
can be outnumbered.

**Fix.** None. More copies of the shot would seldom save the job, since the scene's regions have two as well. The job is not
dropped: it pauses, says why, and ends with the right bits when the shot is submitted again, as it does for a lost region. What
was wrong is that such a job could be refined, which [refine-loses-its-shot](refine-loses-its-shot.md) mends.

**Test.** `test_lost_shot.LostShot.test_an_unfinished_job_says_what_it_lacks_and_ends_once_it_is_submitted_again`. It passes at
50a9a74 too.

**Cost.** None.

**Attempts to break it.** An independent review agrees, by reading: it takes two lost disks, the promises already left that out, and
the job pauses and is not dropped.
