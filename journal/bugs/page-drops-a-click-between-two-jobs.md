# The page dropped one of some quick clicks on two jobs

**Status:** fixed. **Kind:** other broken promise. **Reproductions:** its test.

**How it showed.** Before the first answer had come, the priorities of job A, job B and job A again were raised. A ended at 1, and nothing said so.

**Found by.** An independent tester of the fixes to the two pages.

**Cause.** The page remembered only the very last answer. So the third click built on A's old version, and the farm took it for a repeat of the first.

**Fix.** It remembers the last answer for each job.

**Test.** `system.page_truth.Farm.test_quick_clicks_on_two_jobs_in_turn_all_count`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: Eight clicks on three jobs before any answer all counted, but for one that the command line had overtaken, which the page reported.
