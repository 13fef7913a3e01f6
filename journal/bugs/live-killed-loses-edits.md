# A `ferry live` that was killed lost the page's changes

**Status:** fixed. **Kind:** lost work.

**How it showed.** After SIGKILL or SIGQUIT the unsaved changes were gone. After an orderly end they were in a file, but only the old terminal said so.

**Found by.** A trial of the page at 98a71f27.

**Cause.** The changes were written only by the handler of an orderly end.

**Fix.** `UnsavedChanges` writes the shot's text to a hidden file before each change is answered. The next session turns a dead session's file into `NAME.unsaved.json`, and its page offers all such files.
[The design](../live-files-and-unsaved-work.md) has the details.

**Test.** `Deaths` in `tests/system/clients/test_live_rescue.py`. Each of its tests was seen to fail without the fix.

**Cost.** Each change writes one small file, without waiting for the disk. A loss of power may therefore still take the last changes.

**Attempts to break it.** An independent tester killed two sessions on one shot together, and another whose change had been overruled by a second session's Save and brought back by Undo. The next session had each one's changes in a file of its own.
