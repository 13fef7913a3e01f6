# A leader that only the clients cannot reach keeps the lead

**Status:** open. **Kind:** hang. **Reproductions:** `known/unreachable_leader_keeps_the_lead`.

**How it showed.** With the leader's HTTP port cut off, no command works, though the standby is sound. Stopping that coordinator ends it.

**Found by.** Ferry's own documents admitted it, and an independent reviewer of d44ac740 reproduced it.

**Cause.** From reading the code: `Election::observe` hears only of etcd, the nodes' port and workers.

**Fix.** None has been tried.

**Test.** `system.partial_cuts.Ports.test_commands_work_though_clients_cannot_reach_the_leader`, which is marked as expected to fail. The bug needs a race, so the test also passes if it does not show.
