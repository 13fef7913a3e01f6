# The doctor passes a coordinator that cannot start

**Status:** open. **Kind:** wrong answer. **Reproductions:** `operator/doctor_passes_nodes_that_cannot_start`.

**How it showed.** `doctor coordinator` exits 0 for five configs with which the node exits at once: `gateway-port` in use, `http://` for a secure farm's etcd, `etcd-user` alone, and a password file that is missing or readable by all.

**Found by.** An independent reviewer of d44ac740 who covered the operator's tools.

**Cause.** From reading the code: `check_coordinator` does not share the node's own checks.

**Fix.** None has been tried.

**Test.** `system.doctor_foresight.Findings.test_a_coordinator_cannot_start`, which is marked as expected to fail.
