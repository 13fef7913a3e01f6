# A worker that is sent SIGTERM trusts a store that has failed over to a replica a few seconds behind

**Status:** open. **Kind:** lost data. **Reproductions:** the test below.

**How it showed.** In the simulator, the store lost an image but kept the latest probe. Three of four workers got notice, were let go, and took the last copies of some tiles.

**Found by.** An independent tester of the operator's tools, while mending [the same in drains](drain-trusts-a-lagging-replica.md).

**Cause.** A handover relies on the last listing, which may be an hour old.

**Fix.** None yet.

**Test.** `simulator.LaggingReplica.WorkersWithNoticeDoNotRelyOnIt`, which is marked as expected to fail.
