# One wrong clock in each rack outvoted the leader and all the other workers

**Status:** fixed. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** Two racks have three workers each, and the first of each is an hour ahead. `city` is pushed, etcd is put back, and with two new workers `city` is pushed again. The old workers join, and the forgotten push wins. d44ac740 keeps the later one.

**Found by.** An independent tester of [the vote on the time of day](skewed-clock-undoes-a-push-after-rollback.md), which caused it.

**Cause.** `median_clock_offset` took a failure domain's clock from its first worker by name.

**Fix.** A domain's clock is the median of its workers'.

**Test.** `system.skewed_clocks.Votes.test_one_worker_does_not_speak_for_its_rack`, which was seen to fail without the fix.

**Cost.** None. A majority of wrong clocks still outvotes a right leader, and [only those that have been heard](early-change-keeps-a-wrong-clock.md) count.

**Attempts to break it.** An independent tester reports: Put etcd back with half of each rack, one whole rack of two, and half of three racks ahead by an hour or a day; the later push won each time.
