# A worker that came back under another number, or to another farm, stopped jobs for good

**Status:** fixed. **Kind:** hang. **Reproductions:** `worker/renumbered-worker`, `known/forgotten-worker-returns`, `worker/leftover-worker`.

**How it showed.** A forgotten worker woke, or one outlived its farm. It was shown as up, and jobs stayed `running` with no
reason. The simulator showed the first with `--seed 11001940 --wrangler --faults failing-disk,one-way-cut`, and `--seed 9000068
--wrangler --faults pause-worker`.

**Found by.** The independent reviews of 50a9a74 that covered the worker and the tests and the records.

**Cause.** The old number lived on in tickets, pieces, tracers and routes. A worker of an earlier farm dropped the new farm's
plans, whose revisions were lower.

**Fix.** Heartbeats and plans name their farm. A worker never applies a plan with another farm or number: it executes itself
again, which is a restart like any other. A leader takes nothing from a heartbeat of another farm. Both seeds passed with that
restart alone, before any change had moved their random numbers.

**Test.** `simulator.Stalls.AForgottenWorkerThatComesBackUnderAnotherNumberStartsAfresh`,
`WorkersThatOutliveTheirFarmJoinTheNextOne`, and `system.farm_stalls.Identity`.
All were seen to fail without the fix.

**Cost.** Heartbeats and plans have new fields, so the protocol changes. Such a worker loses its caches.

**Attempts to break it.** An independent review replaced the program's file under a worker with TLS in a cgroup, had it
forgotten and its number taken, and woke it. It started afresh and joined, a frame had the right bits, and `farm down` stopped it. With its
file replaced, `ps` then calls it `exe`.
