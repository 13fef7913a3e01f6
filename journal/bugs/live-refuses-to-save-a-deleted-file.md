# `ferry live` refuses to save a shot file that was broken and then deleted

**Status:** fixed. **Kind:** other broken promise. **Reproductions:** the steps below.

**How it showed.** The page says "Save writes it again", and Save refuses.

**Found by.** An independent reviewer of d44ac740 who used the two web pages in Chromium.

**Cause.** From reading the code: `Session::save` refuses while `file_error_` is set, and the file's going does not clear that.

**Fix.** It went with [the one way to lay a shot](../one-way-to-lay-a-shot.md), which saves a light by its name or id, and lets Save write a file that has gone.

**Test.** `system.live_controls.Saving.test_a_file_that_was_broken_and_then_deleted_is_written_again`.

**Attempts to break it.** An independent tester reports: A broken and deleted file was written again and one that was typed anew was spared, but Save failed if the folder had gone too (live-cannot-save-into-a-deleted-folder).
