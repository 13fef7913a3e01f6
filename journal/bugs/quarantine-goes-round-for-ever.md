# Workers that all could not reach each other took turns in quarantine for ever

**Status:** fixed. **Kind:** hang. **Reproductions:** none but its test.

**How it showed.** In the simulator, with every link between three workers cut for good and the leader's links sound. Every ten seconds another worker
was the only one up, and accepted jobs never ended, though one worker could have finished them.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** The last worker up changes places with those that it keeps in quarantine, if they are more. The leader did not ask whether those could reach
each other.

**Fix.** For 90 s after it is taken out, a worker does not count toward such a change if one of its accusers is among the others. So one worker stays up
long enough to go on alone, with the copies that the leader [rescues](quarantine-hides-last-copy.md).

**Test.** `simulator.Stalls.AJobEndsThoughNoTwoWorkersCanReachEachOther`, which was seen to fail without the fix.

**Cost.** If the links among the others mend, and those of the last worker up do not, they may come back 90 s later than they did.

**Attempts to break it.** An independent review read the change, and ran the seeds of [the last fix](quarantine-keeps-the-wrong-end.md). It found nothing. It cut no link on a real farm.
