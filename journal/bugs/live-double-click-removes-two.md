# A double click removed two snapshots

**Status:** fixed. **Kind:** lost work.

**How it showed.** A double click on a snapshot's × removed the next snapshot too, and Undo brought back neither. A blocker's Remove button had the same fault.

**Found by.** A trial of the page at 98a71f27.

**Cause.** The first click removed the snapshot, the next one slid under the pointer, and the second click hit its ×.

**Fix.** The buttons that remove something ignore the second click of a double click. Undo brings back a removed snapshot, in its turn among the changes.

Two smaller faults of the page were mended with it. A deleted light's comments go to the end of the list, where they used to stand above the next light, and a copy cannot be saved under a blank name.

**Test.** `Slips` in `tests/system/clients/test_live_rescue.py`, whose tests were seen to fail without the fix, and `JsonText.AnErasedEntrysCommentsStandAboveNoOther`.

**Cost.** The last 16 removed snapshots stay in memory.

**Attempts to break it.** An independent tester gave a snapshot's button a slow triple click, a fast double click and three presses of Enter in Chromium, and a light's Delete a double click. Each removed one thing, and two Undos brought two snapshots back in their places.
