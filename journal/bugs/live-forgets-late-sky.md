# `ferry live` stopped watching a sky that was not there yet

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A save named a sky before it was written, and a slider was then moved. When the sky came nothing rendered, the error stayed, and Save was refused.

**Found by.** An independent tester of the clients, on the real programs.

**Cause.** Only the files of the shot that was loaded last were watched, and a change in the page loads the last good one. Loading also used up the news that a file had changed.

**Fix.** The watch is kept apart from the cache. It has every file that was named since the shot file was last read, and only polling takes its news.

**Test.** `system.live.Files.test_a_sky_that_comes_late_is_seen_though_the_page_has_changed_meanwhile`, which was seen to fail without the fix.

**Cost.** A sky that is saved during a drag may start one more edit.

**Attempts to break it.** An independent tester rewrote, removed, half wrote and restored skies among drags, typos and saves, in 12 steps. Each change was seen, and an
idle session started no edit.
