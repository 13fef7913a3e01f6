# Dead workers voted for a wrong step of the leader's clock

**Status:** fixed. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** Two of four workers have died. The leader's clock alone steps an hour ahead, and `city` is pushed. etcd is put back, and `city` is pushed again with new workers. The old workers join, and the forgotten push wins. No release has this bug.

**Found by.** An independent tester of [the runs that follow a step](clock-set-right-in-mid-term.md), which caused it.

**Cause.** A worker's vote is its offset from the leader's clock when it was last heard. So that of a dead worker follows the leader's clock wherever it goes.

**Fix.** Only workers that seem to run have a vote. A change that comes after a wrong step and before the workers' next heartbeats is still dated by that step. Later ones are not.

**Test.** `system.skewed_clocks.Steps`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.
