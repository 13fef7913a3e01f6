# A farm that had been replaced finished a backup that it had refused

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `ferry_simulator --restores --seed 451000050`, at 02117e51. None on a real farm.

**How it showed.** A farm was lost while it made a backup, was restored elsewhere from an earlier one, and then came back. It refused the waiting client, since it had been replaced. A second later it put the backup in the
store, where the new farm would list it as its own. Its pin came after the restore, so the new farm may already have been deleting what it names.

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** The backup went on for 2 s after its client's last request, and that came just before the leader saw the other farm's claim. Deletions and tombstones were fenced by the claims, but a backup's pin and records were not.
So a replaced farm that could list everything but the claims even made the backup with exit 0.

**Fix.** The pin and the records are each put only after a fresh listing has shown no later claim. A backup under way is given up once such a claim is seen, so that the next leader does not finish it.

A put that was sent before the claim may still land after it. The new farm then lists that backup, whose pin was there before the restore.

**Test.** `simulator.BackupOfAReplacedFarm.IsNotPutBeforeThatHasSeenTheClaims` and `simulator.BackupOfAReplacedFarm.IsNotFinishedByTheNextLeaderOnceItIsRefused`, which were seen to fail without the fix.

**Cost.** Two more listings of one small folder for each backup. One that cannot list the claims five times is given up, and exits 75.

**Attempts to break it.** An independent tester reports: A real farm was frozen in mid-backup, restored elsewhere, thawed and restarted, and made no backup until its claim was deleted; ten backups on S3 with the leader killed in six all held.
