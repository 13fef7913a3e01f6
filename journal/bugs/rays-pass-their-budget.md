# A simulated worker of 512 KB had 1% more rays waiting than its budget

**Status:** open. **Kind:** broken promise. **Reproductions:** `ferry_simulator --seed 91300554 --janitor`.

**How it showed.** In one seed of about 4,400, a worker had 9.03 KB of rays waiting against a budget of 8.96 KB. The seed ended there.

**Cause.** It was not confirmed. By the code, each range of paths that a home starts takes 200 bytes in the inbox, and a deferred run is
released whole, and neither is checked against the budget. Both are bounded by kilobytes, which the smallest real worker would not notice.

**Fix.** None was tried. What is left to try is to start no paths, and release no run, that the inbox has no room for.

**Test.** `simulator.Simulation.KeepsTheRaysOfATinyWorkerWithinItsBudget`, which is expected to fail. Any other violation fails it.

**Cost.** None.

**Attempts to break it.** None yet.
