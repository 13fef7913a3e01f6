# A push straight after `restore` exited 75

**Status:** fixed. **Kind:** false refusal. **Reproductions:** none in the shared set.

**How it showed.** `ferry restore NAME && ferry push ...` said that too few workers were up, in three runs of four, though all ran.

**Found by.** An independent tester of the operator's tools.

**Cause.** A new leader waits for the workers that it knows, and a restored farm knows none. Its workers were still starting afresh.

**Fix.** A restored farm's first leader gives workers the whole 3 s, as one does whose etcd has gone back in time.

**Test.** `simulator.Restore.TheWorkersAreBackWhenItEnds`.

**Cost.** A restore takes 3 s longer.

**Attempts to break it.** An independent tester reports: A push straight after a restore succeeded on two farms.
