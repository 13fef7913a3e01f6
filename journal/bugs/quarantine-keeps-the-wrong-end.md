# The end of a broken link that stayed up could be the one that the farm could not work with

**Status:** fixed. **Kind:** hang. **Reproductions:** none but its tests.

**How it showed.** It was found by reading. Of two workers that could not reach each other, the one with a full disk could stay up, so no worker
could write and every job paused. And if the worker in quarantine became the last of its failure domain, all new work was refused. Both lasted until the
link was mended, though the farm could have gone on with the other end.

**Found by.** An independent reviewer, in an attempt to break [another fix](quarantine-goes-round-for-ever.md).

**Cause.** The choice of an end asked only whether two domains were left, and was never made again.

**Fix.** It prefers the end that leaves more domains able to write, up to two, and the ends change places when the other would leave more.

**Test.** `coordinator.Membership.OfTwoWorkersThatCannotReachEachOtherOneThatCanWriteStaysUp` and
`AWorkerInQuarantineChangesPlacesWhenItsDomainHasNoOtherLeft`, which were seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review read the change, and ran 150 seeds of four workers with outcasts, lost workers, empty disks and killed leaders. It found nothing. It cut no link on a real farm.
