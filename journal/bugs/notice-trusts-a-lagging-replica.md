# A worker that is sent SIGTERM trusts a store that has failed over to a replica a few seconds behind

**Status:** open. **Kind:** lost data. **Reproductions:** the test below.

**How it showed.** In the simulator, the store lost an image but kept the latest probe. Three of four workers got notice, were let go, and took the last copies of some tiles.

**Found by.** An independent tester of the operator's tools, while mending [the same in drains](drain-trusts-a-lagging-replica.md).

**Cause.** A handover relies on the last listing, which may be an hour old.

**Fix.** None is in. Having each notice wait for a listing, as a drain does, made the test pass. But nothing shows such a failover, so every SIGTERM on every farm with a store would list it and wait a second more, and a listing that outlasts the notice would protect nothing. A whole fix hands over the last copies without regard to the store, or looks for just those.

**Test.** `simulator.LaggingReplica.WorkersWithNoticeDoNotRelyOnIt`, which is marked as expected to fail.
