# `ferry live` left its job running if it ended during an election

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** Ctrl-C just after the leader was killed or frozen left a frame of 60,000 samples on the farm, and nothing was said.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** It asked once, at the leader that it knew, and ignored the answer. It waited only a second for a submit that was under way.

**Fix.** It waits 15 s for such a submit, and then tries for as long to cancel. If that fails it says what to run. Unsaved changes are written before the wait.

**Test.** `system.live.Ending`, both of which were seen to fail without the fix.

**Cost.** With a silent farm, the command takes 15 s to end, and at worst twice that.

**Attempts to break it.** An independent review ended the command on real farms with a frozen leader, with a frozen leader and an edit that had just been saved, and with no workers. It took under 5 s each time, and left no
unfinished job. With a sound farm it ended at once. `Ending` passed three times on two busy cores.
