# No leader was elected while etcd read promptly and wrote slowly

**Status:** fixed. **Kind:** hang. **Reproductions:** its test.

**How it showed.** Each answer to a write was held back for 2 s, and reads were left alone. No coordinator ever led.

**Found by.** An independent reviewer, in an attempt to break [another fix](revoked-tokens.md).

**Cause.** `EtcdMetadata` doubles its timeout after timeouts in a row, but any answer ended the row. A standby reads the leader's
key between its claims, and with secrets every coordinator reads the revocations each second. So a write was never given more than
1.5 s.

**Fix.** Reads, plain writes and transactions with a condition each have a pace of their own. One that has no recent answer to go
by is given at least as long as a read.

**Test.** `system.etcd_upkeep.Slow.test_a_leader_is_elected_while_writes_are_slow_and_reads_are_prompt`, which was seen to fail
without the fix.

**Cost.** None.

**Attempts to break it.** An independent review made the answers to writes 4 s and then 6 s late under a leader that was running, and submitted a job each time. Both were
accepted. At 6 s that took five elections, and with three calls of `status` 91 s in all.
