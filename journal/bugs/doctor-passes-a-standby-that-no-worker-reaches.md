# The doctor passes a standby that no worker reaches

**Status:** open. **Kind:** wrong answer. **Reproductions:** `operator/doctor_passes_a_standby_that_no_worker_reaches`.

**How it showed.** A firewall closes the standby's node and gateway ports, and `doctor farm --strict` exits 0. The leader dies, and a submit exits 75.

**Found by.** An independent reviewer of d44ac740 who covered the operator's tools.

**Cause.** From reading the code: `check_fitness` has nothing on whether workers reach a standby.

**Fix.** None has been tried.

**Test.** `system.doctor_foresight.Findings.test_no_worker_reaches_the_standby`, which is marked as expected to fail. The bug needs a race, so the test also passes if it does not show.
