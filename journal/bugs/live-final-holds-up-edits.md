# A final that waited for the farm lost the edits that came after it

**Status:** fixed. **Kind:** lost work.

**How it showed.** With the farm stopped, the artist clicked Send final, changed a value, saved, and ended `ferry live`. Nothing answered for 30 s, and both the change and the save were lost.

**Found by.** A trial of the page at 98a71f27.

**Cause.** There were two. `Session::submit_final` held the session's lock while it looked for the scene on the farm, as did a save that changed the shot's shutter. And the page sends its requests one at a time, so its later ones waited in the browser for the final's answer.

**Fix.** Nothing that holds the session's lock asks the farm for a scene any more (`SessionScene`). The page's request for a final is answered as soon as the shot's text has been taken, and the state then tells how the final has fared.

Two smaller faults of finals were mended with it. The link to the job now follows the farm's leader, and the page says when a final lacks a save of the file that had an error.

**Test.** `Finals` in `tests/system/clients/test_live_rescue.py`. Each of its tests was seen to fail without the fix.

**Cost.** Going back to a snapshot whose shutter needs a new reading of the source is refused until that reading is done.

**Attempts to break it.** An independent tester sent a final to frozen coordinators, and then saved the source, changed a value and saved the shot. The edits took 0.02 s, the final was accepted once the farm woke, and the picture followed the source. So it did for a source that was saved while the farm was down.
