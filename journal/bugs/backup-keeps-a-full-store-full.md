# A backup kept a full store full

**Status:** fixed. **Kind:** hang. **Reproductions:** its test.

**How it showed.** On a full store, `ferry backup` ran out of patience, and the farm went on trying. Meanwhile `ferry backup --remove` was refused and nothing was collected, so no command could make room.

**Found by.** Filling a store on a small file system.

**Cause.** A backup that is under way stops both, and had no way to fail.

**Fix.** After five failed puts the leader removes what it has put, and the command exits 75 with the store's error. A store that cannot delete either is [another bug](late-deletion-takes-a-backup.md).

**Test.** `FailedBackups` in `tests/system/faults/test_backup.py`.
