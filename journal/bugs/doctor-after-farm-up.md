# The doctor called an etcd member down just after `ferry farm up`

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** On a loaded machine, `ferry doctor farm` exited 1 after 5 of 14 starts of a sound farm, and named a member that was serving.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** A coordinator asks a member that was down again only every 2 s, and `farm up` did not wait for that.

**Fix.** `farm up` returns only once the leader has reached every member.

**Test.** `test_up_waits_until_the_leader_has_reached_a_late_etcd_member` in `tests/system/ops/test_local_farm.py`, which was seen to fail without the fix.

**Cost.** `farm up` may take 2 s longer. After a start by other means, the doctor may still be that much behind.

**Attempts to break it.** An independent review ran the doctor at once after five starts on a loaded machine, one with secrets, and after a `farm up` that
only had a dead member to start. It passed each time.
