# The manual's last resort failed where etcd had a volume of its own

**Status:** fixed. **Kind:** false refusal. **Reproductions:** none in the shared set.

**How it showed.** `etcdctl snapshot restore` refuses a folder that exists, even an empty one, and the manual advises making that folder a mount point. Nor did the recipe give the files to the user `ferry`.

**Found by.** An independent tester of the operator's tools.

**Cause.** The recipe had been tried only on a folder that could be removed.

**Fix.** It restores to a new folder, moves the data into place, and sets its owner.

**Test.** None in the suite, since only the manual changed. The steps but for `sudo` and `chown` were followed on a farm with secrets, with a store and without.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.
