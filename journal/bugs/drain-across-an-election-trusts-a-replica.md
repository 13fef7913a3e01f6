# A drain that spanned an election trusted a store that had failed over to a lagging replica

**Status:** fixed. **Kind:** lost data. **Reproductions:** the test below.

**How it showed.** In the simulator, a slow store lost an image but kept the latest probe. Two drains began, and the coordinators were restarted. Both workers were called drained, and took the last copies of some tiles.

**Found by.** An independent tester of the operator's tools, while mending [the same in other drains](drain-trusts-a-lagging-replica.md).

**Cause.** Only the leader that was asked for a drain had it wait for a listing. Until its first listing ends, a new leader takes etcd's word for what is stored.

**Fix.** A drain that a new leader finds before its first listing has ended waits for that listing, as others wait for their own.

**Test.** `simulator.LaggingReplica.ADrainThatSpansAnElectionDoesNotRelyOnIt`.

**Cost.** With a store, such a drain ends a second after that listing at the earliest. No call is added to the store.

**Attempts to break it.** None yet by anyone but its author.
