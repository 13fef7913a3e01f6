# `ferry live` overwrote the last session's unsaved changes

**Status:** fixed. **Kind:** lost data. **Reproductions:** `client/live-overwrites-unsaved`, `promises/live-overwrites-unsaved`.

**How it showed.** A second session that ended with unsaved changes replaced dusk.unsaved.json.

**Found by.** The independent reviews of 50a9a74 that covered the clients and the promises.

**Cause.** The name was always the same.

**Fix.** It takes the first name that is free, and creates the file exclusively.

**Test.** `system.live.Files.test_changes_that_cannot_stay_are_rescued_and_replace_no_earlier_ones`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review read the change and reran a reproduction, which held.
