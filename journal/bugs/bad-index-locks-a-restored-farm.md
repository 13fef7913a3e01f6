# One unreadable index locked a restored farm

**Status:** fixed. **Kind:** hang. **Reproductions:** none in the shared set.

**How it showed.** With an index that was listed but gave a read error, `restore` did not return and every order exited 75. No release had this.

**Found by.** An independent tester of the store and of backups.

**Cause.** `Inheritance::knows_what_is_needed` waited for every index, also for a scene that its filter already held.

**Fix.** A scene that is held by its filter counts as known.

**Test.** `simulator.Restore.AnIndexThatCannotBeReadStopsNoOtherScene`.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.
