# The history checker called every worker absent, now and then

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `system.history.Crashes`, in about one run of forty.

**How it showed.** A trial in which every job had ended said that no worker was back in service. The workers' logs showed nothing wrong.

**Found by.** Repeated runs of the tests.

**Cause.** One command in twenty is given a single coordinator, by chance. The audit's last listing drew the one that was gone for good, and its silence
was read as a list with no workers. The same draw could spoil the push that ends an outage, a drain and its undoing, and the push that rescues a paused job.

**Fix.** Only the artists draw. The threads that inject faults and settle the accounts always know every coordinator (`Studio.become_auditor`).

There were two more ways to a false alarm. A coordinator or an etcd member could be restarted while the last thread of the killed one still held its
ports. A restart now waits for that, as systemd does. And the audit waited until every node was in service, and then judged a second look, in which
an etcd member that took 2 s to answer was absent. It now judges the look that ended the wait.

**Test.** `system.history.Draws`, which was seen to fail without the fix. A real trial with the draw forced gave the same report as the one that had
failed, and passed once the audit knew every coordinator.

**Cost.** None. No rule has changed.

**Attempts to break it.** An independent review read the three changes, and its later trials ran with the first two. No rule is weaker. The audit now asks for one look with every node in
service, where it asked for two in a row. Only the artists now try a standby alone, and no trial starts a coordinator or an etcd member while its ports are still held.
