# Some of the simulator's faults had been switched off, and some of its checks excused

**Status:** fixed. **Kind:** broken promise. **Reproductions:** T1 to T4 of `known/ledger.md`.

**How it showed.** `--tight` left out four faults, excused a final refusal, and gave every order 1,200 s. The disk checker judged
only seeds that had no other fault.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** Each was narrowed to let a seed pass.

**Fix.** `--tight` has every fault, and a worker that it loses is replaced. No final refusal is excused. Where windows are tiny,
an order has from 120 to 1,200 s by its size, which is never more than before. The disk checker judges every seed, except near a
crash, pause, cut or loss, or while only some disks are busy. On farms with more memory the bound is still 120 s an order whatever
its size, since any other would be looser; so a very large order on workers of 2 MB can still miss it, with no bug in a role.
It was seen only [with `--rivals`](large-orders-miss-the-time-bound.md), whose bound now allows for it.

**Test.** `simulator.Simulation.KeepsThePromisesOnANearlyFullFarmThroughEveryFault`, and every other simulation.

**Cost.** None.

**Attempts to break it.** An independent review compared each check with the old one. The disk checker had become looser on the
seeds that it used to judge: it took the farm's start for a disturbance, and so excused a false accusation for the first 25 s, and
silence for the first 30. Those seeds are judged from the start again. The bound on time is never longer than it was, and admission is
stricter. A missing successor is excused only if the janitor tried to remove that very job.

An independent review swept about 4,400 new seeds over every mode, and eight failed. Three were a sound job made to rest by the
watch for stalls, two missed the bound on time, one was a wrong refusal and one a drain that ended too soon. The last was
[rays-pass-their-budget](rays-pass-their-budget.md). It also read the history checker's larger disks for a hoard. That is stricter
than the excuse that they replace, and the hoard's 300 shots can still fill them. The planted patches that were rewritten were read,
and a later review ran them all, and all 22 were caught. But `job_on_a_lone_worker` had come to drop the check of failure domains on every
farm, and was caught for that. It again changes only farms of two workers.

The checkers learned of a lasting fault only at their next look, up to 250 ms late, though of a passing one at once. So seed 92005342, with
`outcast,garbling-disk`, called a count unsafe that a farm of two had rightly kept on its one sound disk. They now learn of both at once.

A later review swept 10,700 seeds over every mode while it made fixes, and traced all seven that failed. Four were bugs in the roles:
[one](flood-gets-too-much.md), [two](short-copy-refuses-submit.md), [three](slow-units-thrown-away.md) and [four](drained-too-soon.md). One
was the bound on time, and one the late look above. In 92022141 the simulated operator, who picks coordinators at random, missed the leader 33
times running, and so never saw the farm form. That should happen about once in a million seeds. A real client cannot do it, since
`FarmClient::pass_over` tries the coordinators in turn. The operator now does so too once half of the time to form has passed, and that time is
unchanged. `simulator.Simulation.SeesTheFarmFormHoweverItsDrawsFall` has that seed.

An independent review agreed with that: it tells the checkers sooner only of a fault that has really struck. It planted the rewritten
`no_returns` and `job_on_a_lone_worker` again. They were caught in 4 of 60 seeds and 2 of 100.

A later independent review checked two changes. The operator's turns only change whom it asks, within the same time. The check of accused disks is now also excused when busy disks meet the wrangler, whose new workers' disks are not busy.
That is wider, but only for that one mix, which is now judged as every other mix with busy disks is. The review tried to excuse it only while at most half of the disks are busy. Then 2 of 60 seeds failed, each with a disk whose
calls had truly waited for over 8 s, just after a worker had come or gone. So the excuse stays.
