# The queue showed another job's thumbnail

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `operator/stale-thumbnail`.

**How it showed.** After the farm was founded again, a page that had stayed open showed the old job 1's picture for the new job 1.

**Found by.** The independent review of 50a9a74 that covered the operator's tools.

**Cause.** Thumbnails were kept by the job's number alone.

**Fix.** They are kept by its number and the time of its submit.

**Test.** `system.web_page.Farm.test_a_thumbnail_is_not_shown_for_another_job_of_the_same_number`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review read the change and reran a reproduction, which held.
