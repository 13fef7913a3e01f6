# Save in `ferry live` hung while another program had a lock on the shot's folder

**Status:** fixed. **Kind:** hang. **Reproductions:** its test.

**How it showed.** While another program held a lock on the folder, as `flock FOLDER COMMAND` does, Save did not return. No release had this.

**Found by.** An independent tester of the clients' fixes.

**Cause.** [The fix for two saves at once](live-save-overwrites-a-save.md) waited for that lock without a limit, and held the session's own meanwhile.

**Fix.** It waits for two seconds at most. It then looks at the file and saves, as on a file system that has no such locks.

**Test.** `live.FileWatcher.ASaveOutlastsAnotherProgramsLockOnTheFolder`.

**Cost.** A Save in such a folder takes two seconds. A session that stalls for longer between its last look and its rename can still replace another's save.

**Attempts to break it.** None yet by anyone but its author.
