# A node that a test restarted could find its port in use

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `tools/check_upgrade.py`, eight at once on a loaded machine.

**How it showed.** Four of 32 runs waited in vain for a restarted node. Where its log was read, it had exited with "Address already in use".

**Found by.** Repeated runs of the tests.

**Cause.** The harness took a killed process for dead once it listed no open files. That is so as soon as its first thread has exited, while
the others still hold its sockets.

**Fix.** The harness waits until the process is a zombie with no other thread.

**Test.** None of its own, since the fault was the harness's. Every test that kills and restarts a node uses it.

**Cost.** None.

**Attempts to break it.** An independent review read the change, and found it stricter than before. Sixteen more runs passed.
