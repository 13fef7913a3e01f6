# A backup succeeded with none of its scenes in the store

**Status:** fixed. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** A farm was given a new, empty location. `ferry backup` exited 0 at once, with a pin of no bytes. So the backup named scenes that the store lacked, and did not keep them once they came.

**Found by.** Following docs/store.md as an operator.

**Cause.** It went by the records' `is_stored`, which says that some store once had the scene or the image.

**Fix.** It asks of each scene what a push asks: that this leader has found all of it in the store. An image that workers have must be in the listing. A scene that is lost for good now stops backups until it is pushed or removed,
since it cannot be told from one whose workers are down.

**Test.** `FailedBackups` in `tests/system/faults/test_backup.py`.
