# An upgrade deletes a backup that d44ac740 made under a removed name

**Status:** open. **Kind:** lost data. **Reproductions:** none in the shared set.

**How it showed.** Through the API, remove a backup "monday" that d44ac740 made. Go back to d44ac740, make a new "monday", and upgrade again. The new backup is deleted. Also, d44ac740's `backup --remove` of a newer backup exits 2 but deletes its pin, and after the upgrade that backup is still listed.

**Found by.** An independent tester of the store and of backups.

**Cause.** `discarded-backups` remembers the key with generation 0, which every backup of d44ac740 has. It came with the fix of [late deletions](late-deletion-takes-a-backup.md).

**Fix.** None yet.

**Test.** None yet. The steps above repeat it.

**Cost.** None.
