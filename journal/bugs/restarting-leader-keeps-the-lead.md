# A leader that keeps restarting keeps the lead

**Status:** open. **Kind:** hang. **Reproductions:** `known/restarting_leader_keeps_the_lead`.

**How it showed.** Killed and started every 0.4 s, it wins each election, and a drain never ends. One slow restart lets the standby win.

**Found by.** Ferry's own documents admitted it, and an independent reviewer of d44ac740 reproduced it.

**Cause.** From reading the code: `Election::observe` lets a coordinator's new process claim at once, however often.

**Fix.** None has been tried.

**Test.** `system.partial_cuts.Elections.test_a_drain_ends_beside_a_leader_that_keeps_restarting`, which is marked as expected to fail. The bug needs a race, so the test also passes if it does not show.
