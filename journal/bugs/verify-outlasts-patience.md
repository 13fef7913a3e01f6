# `ferry verify` was silent for minutes while a region had no copy

**Status:** fixed. **Kind:** hang. **Reproductions:** its test.

**How it showed.** With two of three workers stopped, it exited 75 only after 410 s.

**Found by.** An independent tester of the operator's tools, on the real programs.

**Cause.** Up to 64 threads waited for one region, and each in its turn tried for ten seconds.

**Fix.** Once one download has given up, all later ones fail at once, for the same reason.

**Test.** `system.verify.Verify.test_it_gives_up_once_for_all_its_threads_if_the_scene_has_no_copy`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester paused one worker, and each coordinator, under `ferry verify` and `ferry info --verify`, and both still passed. With every
worker paused both exited 75 within 20 s.
