# After etcd goes back in time, a clock that was ahead undoes an acknowledged push

**Status:** fixed. **Kind:** lost data. **Reproductions:** `promises/skewed_clock_undoes_a_push_after_rollback`.

**How it showed.** `city` is pushed as B under a leader whose clock is an hour ahead. etcd is put back, the clock is right, and with two new workers `city` is pushed as C. The old workers join, and `city` means B again. With no skew it stays C.

**Found by.** An independent tester of the core under clocks, cuts and hung disks.

**Cause.** From reading the code: `History::next_serial` starts a term's serials at the time of day, and after a rollback nothing else puts them above the forgotten ones. `Gathering::add` keeps the highest serial of a key. A forgotten removal, pause or drain should win likewise.

**Fix.** A term's serials start at the median of the clocks of the leader and of the failure domains that it has heard, and a tie goes to the leader. So two domains outvote a leader that is ahead or behind.

The vote is [repeated for later changes](early-change-keeps-a-wrong-clock.md). With fewer than two domains up, there is no majority, and the leader's clock still decides. No order can do without a clock. To let the branch that etcd now has win was considered, and is wrong
when an operator restores one snapshot, works, and then restores a later one: the two histories differ only in the time of day.

**Test.** `system.skewed_clocks.Ahead.test_a_push_that_etcd_forgot_does_not_undo_a_later_one`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: Held with a client waiting through a failover, but the push was still undone when a change came before the workers were heard (fixed), and with one wrong worker in each rack (fixed).
