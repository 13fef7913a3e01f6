# The farm's page stayed on a cancelled try, and hid a failing store

**Status:** fixed. **Kind:** other broken promise. **Reproductions:** its tests.

**How it showed.** A reviewer met these faults at 98a71f27.

| Steps | What the page did | Cause | Fix |
|---|---|---|---|
| Watch a job, kill the leader, and supersede the job at once | It stayed on the cancelled try | After its move it took the job for one that had been opened on purpose | Whether it follows is a setting, which moves with the page |
| A long job ends after three quick ones | It hid the long one among the older jobs | It went by the order of the submits | It goes by `ended_at` |
| The store fails | It said nothing | It never read `store.trouble` | A banner has the words of `ferry status` |
| Kill every worker of a farm with a store | For 20 s the header counted them. The badge said "running", and the reason spoke of disks | The period suited 1,000 workers, and one sentence served two causes | The period is 20 ms for each worker and at least 2 s, and a job's news ends it. The badge says "waiting", and the reason says that no worker is up |
| Narrow the window to 760 pixels | Pause and Cancel were out of sight | The table had a least width | A row wraps |
| Point at an edge in Cryptomatte | It gave three numbers | It found a name from the colour, which is a blend there | It fetches the exact tile, and names each object with its share |
| Download a denoised image | The denoised pixels differed from those of `ferry wait --denoise` | The page always asked for the largest blocks, and the client for one for each denoiser. Half floats and ACEScg, which the reviewer used, had no part in the cause | The page chooses as the client does |

**Found by.** An independent reviewer who used the pages in Chromium.

**Test.** All are in Chromium. Each of these was seen to fail without the fixes:
`system.page_moves.NewLeader.test_it_follows_a_try_that_comes_before_it_has_moved`, `system.page_details.Farm`, `system.page_at_scale.OnS3`, and in `system.page_truth`, `test_the_job_that_ended_last_is_first_among_the_ended`,
`test_objects_that_share_a_pixel_are_named_with_their_shares` and `test_so_is_one_with_half_floats_in_acescg`. `system.page_at_scale.At4K` found no fault.

**Cost.** With two workers, the header followed their death after 1.3 s, where it had taken 19.4 s (one run each). For that, a job's view asks a small farm for its workers ten times as often. The choice of blocks is now written twice, in the client and in the page. The API's state of a job with no workers is still `RUNNING`.

**Attempts to break it.** Another tester found Cancel in sight down to 320 pixels and the ended jobs in order, and the page followed three quick supersedes. Faults were not tried again.
