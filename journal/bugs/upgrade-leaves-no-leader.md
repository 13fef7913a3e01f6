# The upgrade from 50a9a74 left the farm with no leader

**Status:** fixed. **Kind:** hang. **Reproductions:** `tools/check_upgrade.py`, as it now is.

**How it showed.** By the manual's recipe the coordinators go first, and the old workers are refused and exit. They never were. Each new leader resigned within 10 ms, for as long
as one old worker ran.

**Found by.** An independent tester of the operator's tools, on the real programs.

**Cause.** An earlier fix has a leader resign if a worker follows another leadership in the same term. A worker of 50a9a74 names no leadership, and that was taken for another's.
`tools/check_upgrade.py` hid it, since it restarted every worker after five seconds, refused or not.

**Fix.** A heartbeat that names no leadership names no rival. The tool now waits until each worker has been refused or has joined.

**Test.** `coordinator.Rivals.AWorkerOfAnEarlierVersionNamesNone`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester reran the original script, which passed. A new coordinator also led beside running workers of 50a9a74 and of
b4660598, and refused them.
