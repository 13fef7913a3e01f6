# `farm up` waited a minute and failed, for want of `farm.json` or with a new `ca.pem`

**Status:** fixed. **Kind:** hang. **Reproductions:** none in the shared set.

**How it showed.** With `farm.json` gone it wrote one with a new address for etcd, and exited 1 after 60 s with advice to use `--init`. With `ca.pem` gone it made a new authority, and failed likewise.

**Found by.** An independent tester of the operator's tools.

**Cause.** The first was taken for a new farm. In the second, the farm's record got the new authority only along with a new token.

**Fix.** A folder whose etcd has formed, and that has no record, exits 2 at once and is left as it is. The record always gets the present authority.

**Test.** `system.operators_slips.LostRecord` and `SecureLocalFarm`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: A secure farm without farm.json, with it put back, without ca.pem, without its secrets and emptied; the first exited 2 at once, and the others came up.
