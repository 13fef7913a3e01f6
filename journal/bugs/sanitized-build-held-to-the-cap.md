# Two tests held a sanitized build to a worker's memory cap

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `known/sanitize-all-fails`.

**How it showed.** `./run sanitize all` failed `security.OffLoopback` and `metrics.Scraping`.

**Found by.** The independent review of 50a9a74 that covered the tests and the records.

**Cause.** A sanitizer's own memory counts as resident.

**Fix.** Both check the cap only in a build without sanitizers, as the other tests do.

**Test.** The two tests themselves. They were not run again on a sanitized build.

**Cost.** None.

**Attempts to break it.** An independent review read both changes. Only `tests/sanitizers/run.sh` sets `FERRY_SANITIZED`, so
every other build is held to the cap as before. It made no sanitized build.
