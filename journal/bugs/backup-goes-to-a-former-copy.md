# A leader on a former copy of the store acknowledges a backup that is only there

**Status:** open. **Kind:** wrong answer. **Reproductions:** the tests below.

**How it showed.** The store was copied to a new share at the same path, a standby kept its mount, and the leader was killed. `ferry backup` exited 0, and the new share had no backup.

**Found by.** An independent tester of the operator's tools.

**Cause.** The copy has the marker and all the data, and the leader alone puts a backup and looks for it. [The doctor](doctor-passes-a-standby-on-a-former-copy.md) names such a coordinator only while another runs.

**Fix.** Only in part. A leader refuses to make a backup while it has lately missed more workers' puts than it has found. That failed to mend the case that first showed: until a worker puts something in that leader's term, nothing tells the two copies apart. A backup begins a new term, so a miss is also unknown to another leader that finishes it. A whole fix has a worker read each backup before it is acknowledged, which takes a new call between the roles.

**Test.** `simulator.LeaderOnAFormerCopy.AcknowledgesNoBackupThatIsOnlyThere`, which is marked as expected to fail, and `RefusesBackupsOnceItHasMissedTheWorkersPuts` for the part that is mended.

**Cost.** A leader with the right store also refuses backups while most of the workers that have put have the wrong one.

**Attempts to break it.** None yet by anyone but its author.
