# `verify` exits 1 for the old number of a job that an upgrade started again

**Status:** open. **Kind:** wrong answer. **Reproductions:** `operator/verify_of_restarted_job_exits_1`.

**How it showed.** The image is exact, and `verify` of the new number exits 0. `wait` follows the old number.

**Found by.** An independent reviewer of d44ac740 who covered the operator's tools.

**Cause.** From reading the code: `verify` does not follow `restarted_as`, and takes the job for cancelled.

**Fix.** None has been tried.

**Test.** None. The reproduction needs the program of 289be607: pause a job on it, upgrade, resume the job, and `verify --image` its old number.
