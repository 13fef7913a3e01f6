# Going back to d44ac740 fails an accepted job whose shot has a newer key

**Status:** fixed. **Kind:** other broken promise. **Reproductions:** none in the shared set.

**How it showed.** Push a stage with a mesh light, pause a job of it, and go back. The job starts again and fails on the key `object`, where the manual says that it pauses.

**Found by.** An independent tester of the operator's tools.

**Cause.** Shots have gained keys, and the index a section, and nothing marks the scene or the job as of a later format.

**Fix.** Until it ends, such a job's record has format 2. d44ac740 already keeps a job of a later format paused, with its tiles, and says why. The job goes on when this version is back.
Its record has format 1 again once it has ended, so d44ac740 gives its image. Other jobs start again there as before.

**Test.** `coordinator.OldRecords.TheLastReleaseCannotReadAJobWithKeysThatItLacksUntilThatEnds`. With the program of d44ac740 and a light with `dark`, a running job failed before the fix.
With it, the job paused at 36%, went on after the next upgrade, and was exact. A plain job started again and ended, and a finished image with that key was fetched.

**Cost.** One search of the shot's text for each of eleven keys, off the leader's loop. A shot with a mesh light that a program wrote out by itself pauses too, though d44ac740 might have read it. New keys must be added to the list by hand.

**Attempts to break it.** An independent tester reports: Plain, keyed, light-path, `dark` and refined jobs went back to d44ac740 and forward again, with a store and without, and none failed; posed mesh lights were not tried.

**Since this was written,** [no earlier release can lead a farm that a later one has led](../going-back.md), which replaces this fix and its test.
