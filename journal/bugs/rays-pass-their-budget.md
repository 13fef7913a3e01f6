# A simulated worker of 512 KB had 1% more rays waiting than its budget

**Status:** open. **Kind:** broken promise. **Reproductions:** `ferry_simulator --seed 91300554 --janitor`.

**How it showed.** In one seed of about 4,400, a worker had 9.09 KB of rays waiting against a budget of 8.96 KB. The seed ended there.

**Cause.** Rays are let into the inbox by their bytes, but the inbox is charged for what its bundles allocate. In this seed one addition
took a bundle from 5,773 to 8,412 bytes. A bundle holds 7 KB of rays at most, so a real worker would not notice the excess.

**Fix.** None was tried. What is left to try is to let rays in by the memory that they will take, or to cut bundles by the budget.

**Test.** `simulator.Simulation.KeepsTheRaysOfATinyWorkerWithinItsBudget`, which is expected to fail. Any other violation fails it.
The seed showed the bug on two builds, but later changes have moved its course, and it now passes. The cause is still there.

**Cost.** None.

**Attempts to break it.** None yet.
