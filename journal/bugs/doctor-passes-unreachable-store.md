# The doctor tries the store only from the leader

**Status:** open. **Kind:** wrong answer. **Reproductions:** `operator/doctor_passes_unreachable_store`.

**How it showed.** `doctor farm` exits 0 if the standby lacks the store's mount, so that one more failure stops every push. So it does if no worker has the mount, and no push works.

**Found by.** An independent reviewer of d44ac740 who covered the operator's tools.

**Cause.** From reading the code: only `StoreKeeper::probe` tries the store unasked, and `check_fitness` has nothing on it. `doctor worker` and `doctor coordinator` do not look at the store.

**Fix.** None has been tried.

**Test.** `system.doctor_foresight.Findings.test_no_worker_reaches_the_store`, which is marked as expected to fail. The bug needs a race, so the test also passes if it does not show.
