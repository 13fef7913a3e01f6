# When etcd was slow or the records were large, no leader lasted

**Status:** fixed. **Kind:** hang. **Reproductions:** `scale/thousand-workers-no-leader`, `coordinator/big-records-stop-elections`.

**How it showed.** With syncs of some seconds, the term rose again and again, and some terms were never led. With 240 MB of
records, one crash of the leader started elections that never ended.

**Found by.** The independent reviews of 50a9a74 that covered large farms and the coordinator.

**Cause.** The limits for resigning and for taking over were fixed. A write that timed out was never given longer. A claim whose
answer was lost was made again under a new term. The claim read every record, and the key stood still until all were parsed.

**Fix.** Timeouts double while etcd stays silent, and the election's limits grow with what it has lately taken. A leader without
an answer first only sends its clients away, and keeps its term if etcd answers within 10 s. A lost claim is taken up. Records are
read in pages that each advance the key, and the key asks for time to parse them. No standby counts orphans meanwhile.

**Test.** In `coordinator.ElectionTest`: `ALeaderThatEtcdLeavesWaitingSendsClientsAwayAndThenGoesOn`,
`AClaimWhoseAnswerIsLostWastesNoTerm` and `ANewLeaderIsLeftAloneWhileItLoadsManyRecords`, which were seen to fail without the fix.
With every sync of all three real members held back for 1 s, then 2 s, and with one in five held back for 3.3 s, the term stayed 1
and every submit succeeded, in up to 38 s. The script with 1,000 workers was not run.

**Cost.** The leader's key has one more word, which older versions pass over. A frozen leader is replaced later by its grace,
which is zero while etcd is prompt.

**Attempts to break it.** An independent review found that [the timeouts did not grow while reads were
prompt](slow-writes-prompt-reads.md), which is fixed. A killed leader was replaced in 1 s and a frozen one in 4.8 s, as before the
fix. With every sync of all three members held back for 2.2 s, a killed leader was replaced within 30 s, though etcd itself then
gave many writes up, and submits with the usual patience exited 75. `spec/leadership.pml` now has the paged load and the claim
that is taken up again, and its properties hold. The older tests of `Election` and `EtcdMetadata` and the simulator's etcd are as
strict as they were.
