# A restore, or an etcd that goes back in time, revives revoked tokens

**Status:** fixed. **Kind:** security. **Reproductions:** `coordinator/restore_revives_revoked_token`.

**How it showed.** A token was revoked at one coordinator. A later backup was restored with the other's secrets, and the token worked.

**Found by.** An independent tester of the coordinator.

**Cause.** Revocations lay outside the records, so neither backups nor workers had them. What a restore keeps was decided by one prefix in the `Restorer`.

**Fix.** The leader writes each as a record, through the history (`stored/revocations.h`), and puts it in the store, where a restore also finds those that are newer than its backup. One table says what a restore does with each kind of record (`common/record_kinds.cpp`).

**Test.** `simulator.OldState.TokensRevokedBeforeAndAfterABackupStaySoWhenItIsRestored`, `simulator.OldState.ATokenStaysRevokedThoughEtcdAndTheCoordinatorsForget`, `simulator.Restore.EveryKindOfRecordHasItsRule`.

**Cost.** A record and an empty object for each revoked token.

**Attempts to break it.** An independent tester reports: A token that was revoked after the backup stayed so after a restore with the old tokens file, and after etcd's last resort from a lagging member.
