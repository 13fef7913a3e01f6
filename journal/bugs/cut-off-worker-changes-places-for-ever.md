# A worker that reached nobody changed places with its peers for ever, and no job ended

**Status:** fixed. **Kind:** hang. **Reproductions:** `ferry_simulator --seed 99100112 --flood`, at an earlier commit.

**How it showed.** Of three workers, the only one of its rack was cut off from the other two for good. Every few seconds another of the three was quarantined, and no job ended in ten minutes.

**Found by.** The simulator, in a sweep of 5,000 new seeds.

**Cause.** A worker in quarantine tries only its accusers. If it had just one, its fault looked like a single broken link, so it changed places with that peer for the sake of its domain. The other peer then became its only accuser.

**Fix.** A worker that is quarantined again within 90 s goes on trying its earlier accusers too. It is then seen to reach neither, and stays out.

**Test.** `coordinator.Membership.TheOnlyWorkerOfADomainStaysInQuarantineIfItReachesNobody`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester ran 1,440 seeds with `--faults outcast,hermit,one-way-cut` on 3 to 5 workers, half of them with `--wrangler`. One hung, by [another fix](quarantine-counts-drained-workers.md).
Of three real workers it cut off the only one of its rack: that one was quarantined once and stayed out, and the image was exact. No places were changed in that run, so it did not reach the new code.
