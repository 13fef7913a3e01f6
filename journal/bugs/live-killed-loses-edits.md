# A `ferry live` that was killed lost the page's changes

**Status:** fixed. **Kind:** lost work.

**How it showed.** After SIGKILL or SIGQUIT the unsaved changes were gone. After an orderly end they were in a file, but only the old terminal said so.

**Found by.** A trial of the page at 98a71f27.

**Cause.** The changes were written only by the handler of an orderly end.

**Fix.** `UnsavedChanges` writes the shot's text to a hidden file before each change is answered. The next session turns a dead session's file into `NAME.unsaved.json`, and its page offers all such files.
[The design](../live-files-and-unsaved-work.md) has the details.

**Test.** `Deaths` in `tests/system/clients/test_live_rescue.py`. Each of its tests was seen to fail without the fix, and so was `live.UnsavedChanges.AChangeIsOnTheDiskOnceItIsKept` without the syncs.

**Cost.** Each change writes one small file, and syncs it and its folder. The first fix did not sync, so a loss of power could take a change that had been answered.
In three runs of 100 changes by turns on a busy machine, the median answer took 6.7, 5.4 and 7.1 ms, against 1.4, 2.2 and 1.8 ms without the syncs. The preview is ordered before them.

**Attempts to break it.** An independent tester killed two sessions on one shot together, and another whose change had been overruled by a second session's Save and brought back by Undo. The next session had each one's changes in a file of its own.
