# A coordinator that had once had the new location moved the farm back

**Status:** fixed. **Kind:** broken promise. **Reproductions:** none in the shared set.

**How it showed.** A standby was given a new `--store`, and then the former again, and never led meanwhile. Later the farm moved there, and that coordinator was overlooked. At its election the farm went back to the former store.

**Found by.** An independent tester of the operator's tools.

**Cause.** etcd kept for good that it had been given the new location.

**Fix.** A move forgets that of each coordinator whose latest location is another.

**Test.** `simulator.MovedStore.ACoordinatorThatHadTheNewLocationOnlyBeforeTheMoveIsOverlooked`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: Three ordinary moves there and back, with two elections after each; the farm stayed where it had been moved.
