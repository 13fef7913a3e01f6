# The doctor passed a standby with other tokens, another store or fewer copies

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none in the shared set.

**How it showed.** `doctor farm --strict` exited 0 with a standby whose `tokens` lacked an artist's, whose `--store` was mistyped, or whose `--copies` was lower. An election, such as a backup's, would have shut her out, moved the farm to nowhere, or dropped a copy.

**Found by.** An independent tester of the operator's tools.

**Cause.** Coordinators did not state these.

**Fix.** They state a fingerprint of their valid tokens, and both options. The first two differences are problems, and the third is a warning. Revoked tokens do not count, and tokens are given 4 s to agree.

**Test.** `system.doctor_foresight.Findings`.

**Cost.** The doctor exits 1 between the restarts of a move of the store.

**Attempts to break it.** An independent tester reports: The doctor exited 1 for a standby with another --store and 0 once that was corrected, but passed one with the same location on another mount (doctor-passes-a-standby-on-a-former-copy).
