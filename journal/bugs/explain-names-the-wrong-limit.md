# `ferry explain` blames regions and memory for a bad network

**Status:** fixed. **Kind:** misleading message.

**How it showed.** On 400 workers whose links had tiny packets, it said that workers were idle for 54% while one did 1.6 times the mean's work, and advised
smaller regions and more memory. That worker was itself idle for a third of the time. It said nothing of broken links, or of 1,400 pieces that started again.

**Cause.** Workers put nearly all idleness down to "rays", and the report guessed at the cause from the spread of their CPU time. Links' troubles were not reported to the leader.

**Fix.** A home says which limit keeps it from starting paths: its count of pieces or credit, its memory, or the keepers' disks. Heartbeats carry the links' troubles and the silent pieces,
for the metrics and for each job. A worker is blamed only if it was far less idle than the rest. [explain.md](../../docs/explain.md) gives the order of the causes.

**Test.** `cli.Findings.FullHomesAreNotBlamedOnAWorkerThatWasIdleToo` and `ABadNetworkIsNamedAndNeitherRegionsNorMemoryAre` have the figures of that run, with a split of the idle time that is
assumed, since it was not counted then. `worker.HomeTest.NamesTheLimitThatKeepsItFromStartingPaths` checks the split, and `jobs/test_explain.py` breaks real links.

**Cost.** A look at the open units whenever a thread goes idle.
