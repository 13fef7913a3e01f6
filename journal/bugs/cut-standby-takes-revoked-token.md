# A standby that was cut off from etcd served a revoked token for ever

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its tests, and a tester's script.

**How it showed.** A standby with its own `tokens` file could reach the leader and the workers, but not etcd. It gave pixels to a token that had been revoked 30 s before.

**Found by.** An independent tester of the operator's commands, on the real programs.

**Cause.** A coordinator waited to read the list of revocations once, and then went on with a list of any age.

**Fix.** A standby's gateway answers 503 unless it has read the list in the last 5 s. Clients then go to another coordinator. A leader that is cut off already resigns.

**Test.** `system.hardening.Revocations.test_a_standby_that_is_cut_off_from_etcd_stops_serving`, which was seen to fail without the fix.

**Cost.** On a farm with secrets whose etcd takes over 4 s to answer, bulk data may all go through the leader's gateway. A standby that is cut off can take a revoked token for 5 s, and not 2 s.

**Attempts to break it.** An independent tester reran the original script, which passed, and read the change. No other cut was tried.
