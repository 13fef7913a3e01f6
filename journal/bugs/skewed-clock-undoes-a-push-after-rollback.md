# After etcd goes back in time, a clock that was ahead undoes an acknowledged push

**Status:** open. **Kind:** lost data. **Reproductions:** `promises/skewed_clock_undoes_a_push_after_rollback`.

**How it showed.** `city` is pushed as B under a leader whose clock is an hour ahead. etcd is put back, the clock is right, and with two new workers `city` is pushed as C. The old workers join, and `city` means B again. With no skew it stays C.

**Found by.** An independent tester of the core under clocks, cuts and hung disks.

**Cause.** From reading the code: `History::next_serial` starts a term's serials at the time of day, and after a rollback nothing else puts them above the forgotten ones. `Gathering::add` keeps the highest serial of a key. A forgotten removal, pause or drain should win likewise.

**Fix.** None has been tried.

**Test.** `system.skewed_clocks.Ahead.test_a_push_that_etcd_forgot_does_not_undo_a_later_one`, which is marked as expected to fail. The bug needs a race, so the test also passes if it does not show.
