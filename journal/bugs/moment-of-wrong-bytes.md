# A moment of wrong bytes was taken for a loss, and lasting damage was forgotten

**Status:** fixed. **Kind:** hang, and wrong answer. **Reproductions:** `specs/nfs-cached-absence-loses-image`, `test-core/brief_wrong_bytes_hide_a_stored_image`.

**How it showed.** After three seconds of wrong bytes, or an absence that an NFS client had cached, an image could not be fetched for as long as anyone asked for it. One of an earlier release was said to be lost. A damaged blob was `stored` again after 90 s or an election.

**Found by.** Independent testers of durability and of outside definitions.

**Cause.** Nothing ever tested a doubt. One of a pack lasted while its job was open, and one of a blob for a fixed time. A folder's absence was believed without opening its parent, which is what refreshes an NFS client.

**Fix.** A doubt lasts until `StoreInspector` has read the object whole, or it is replaced. Up to about a thousand confirmed doubts are kept in etcd. No image is called lost before it has been listed, or before a doubt has stood for 90 s.
`FolderObjects` opens each folder on the way before it reports an absence. That follows nfs(5), and has not been tried on a real NFS server.

**Test.** `StoredMeansStored.AMomentOfWrongBytesCostsAnImageOnlyAMoment` and `ADamagedBlobStaysLostThroughTimeAndElections`.

**Cost.** The leader reads doubted objects, four at a time, at intervals that grow from 1 s to 10 minutes.

**Attempts to break it.** An independent tester of the store tried the fixes of that area together, not this one alone. That found [starved backups](polled-backups-starve-each-other.md), [a reused name](going-back-loses-a-reused-backup-name.md) and [an emptied location](emptied-former-store-is-never-marked.md).
