# A leader on a former copy of the store acknowledges a backup that is only there

**Status:** open. **Kind:** wrong answer. **Reproductions:** the tests below.

**How it showed.** The store was copied to a new share at the same path, a standby kept its mount, and the leader was killed. `ferry backup` exited 0, and the new share had no backup.

**Found by.** An independent tester of the operator's tools.

**Cause.** The copy has the marker and all the data, and the leader alone puts a backup and looks for it. [The doctor](doctor-passes-a-standby-on-a-former-copy.md) names such a coordinator only while another runs.

**Fix.** None yet.

**Test.** `simulator.LeaderOnAFormerCopy`, which is marked as expected to fail.
