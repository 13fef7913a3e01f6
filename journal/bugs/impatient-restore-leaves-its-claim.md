# A restore that exits 75 can leave its claim on the store

**Status:** open. **Kind:** hang. **Reproductions:** none in the shared set.

**How it showed.** `restore --patience 26` exits 75 just after the claim is put. Stop the empty farm within 50 s, and the old farm refuses work as one that has been replaced.

**Found by.** An independent tester of the store and of backups.

**Cause.** The claim is withdrawn only after `kMostPause`. Nothing tells the leader that the client has given up.

**Fix.** None yet.

**Test.** None yet. The steps above repeat it.

**Cost.** None.
