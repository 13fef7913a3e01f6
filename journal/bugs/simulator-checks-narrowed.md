# Some of the simulator's faults had been switched off, and some of its checks excused

**Status:** fixed. **Kind:** broken promise. **Reproductions:** T1 to T4 of `known/ledger.md`.

**How it showed.** `--tight` left out four faults, excused a final refusal, and gave every order 1,200 s. The disk checker judged
only seeds that had no other fault.

**Cause.** Each was narrowed to let a seed pass.

**Fix.** `--tight` has every fault, and a worker that it loses is replaced. No final refusal is excused. Where windows are tiny,
an order has from 120 to 1,200 s by its size, which is never more than before. The disk checker judges every seed, except near a
crash, pause, cut or loss, or while only some disks are busy. On farms with more memory the bound is still 120 s an order whatever
its size, since any other would be looser; so a very large order on workers of 2 MB can still miss it, with no bug in a role.
Seeds 110038 and 120040 of `--rivals` miss it so. The first was traced: a worker of 1.2 MB, an order of 90,720 paths, and steady progress.

**Test.** `simulator.Simulation.KeepsThePromisesOnANearlyFullFarmThroughEveryFault`, and every other simulation.

**Cost.** None.

**Attempts to break it.** None yet.
