# The guard against a copied farm missed some copies, and refused a farm that was none

**Status:** fixed. **Kind:** lost data. **Reproductions:** none in the shared set.

**How it showed.** A copy from before the farm had a store, or one that named the store through a link, was started. A removal there emptied the original's store. A renamed farm was refused once a new one had its folder.

**Found by.** An independent tester of the operator's tools.

**Cause.** `farm up` compared the remembered location as text, and compared no identity.

**Fix.** It compares the location that it is about to use, as a folder. A new farm's folder gets a file `.ferry-identity`.

**Test.** `system.copied_farm.CopiedFarm`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: A copy was refused with the store named by a link, a trailing slash and a relative path.
