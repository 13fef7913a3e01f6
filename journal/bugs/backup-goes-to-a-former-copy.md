# A leader on a former copy of the store acknowledged a backup that was only there

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** the tests below.

**How it showed.** The store was copied to a new share at the same path, a standby kept its mount, and the leader was killed. `ferry backup` exited 0, and the new share had no backup.

**Found by.** An independent tester of the operator's tools.

**Cause.** The copy has the marker and all the data, and the leader alone put a backup and looked for it. [The doctor](doctor-passes-a-standby-on-a-former-copy.md) names such a coordinator only while another runs.

**Fix.** Other nodes read a backup, and check its hash, before it is acknowledged (`coordinator/backup/backup_check.h`). That holds too when a request finds its backup already in the store, since an earlier leader may have put it and died.
Up to five workers are asked. The backup passes if one of them finds it, and no more miss it than find it. One reader would not do, since it might share the leader's mistake, or be the only node that has the wrong mount.

A first fix refused backups while the leader had lately missed more workers' puts than it had found. It knew nothing until a worker put something in that leader's term, and it has been removed.

A farm may be scaled to zero, and there were three choices for a backup with no worker up.

| Option | For | Against |
|---|---|---|
| Take the leader's word | No backup is refused | The bug stays, at night, when backups are made |
| Refuse | It is simple | A farm that scales to zero has no nightly backup |
| **Have the standby coordinators read it** | Such a farm goes on as before, and a lone coordinator with an old mount is refused | A farm with one coordinator must start a worker for a backup |

If the leader and most of the workers that are up have the former copy, then that is the store that the farm uses, and the backup goes there.

**Test.** `simulator.LeaderOnAFormerCopy.AcknowledgesNoBackupThatIsOnlyThere`, which was an expected failure, and `simulator.BackupReaders.*`, of which the five that expect a refusal were seen to fail without the fix.

**Cost.** Up to five reads of each backup's records, 4 MB at a time. A leader with the right store refuses a backup if most of its readers have the wrong one.

**Attempts to break it.** An independent tester made backups on real processes while the leader was killed, with workers frozen or just killed, with no worker, and with the leader or the standby on a former copy. Each was in the store or exited 75, but for one. With the leader and one of three workers on the former copy, and the other two workers frozen, the backup was acknowledged and was only in that copy. The only worker that was up shared the leader's mistake, and no standby is asked while a worker is up. That is [now fixed](backup-follows-most-workers-astray.md).
