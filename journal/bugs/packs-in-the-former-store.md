# After a move, a job was done with tiles that only the former store had

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `operator/moved_store_lacks_done_image`.

**How it showed.** The image could not be fetched with no worker.

**Found by.** An independent tester of the operator's tools.

**Cause.** Workers reported packs without saying where they had put them. In the same way, a worker could take a new leader's order to store a blob before it had that leader's plan, and so the location.

**Fix.** Reports of packs and orders for blobs name the location, and count only if both ends have the same.

**Test.** `MovedStore.PacksThatWentToTheFormerOneDoNotCount`.

**Cost.** A new field in each of the two messages.

**Attempts to break it.** An independent tester of the store tried the fixes of that area together, not this one alone. That found [starved backups](polled-backups-starve-each-other.md), [a reused name](going-back-loses-a-reused-backup-name.md) and [an emptied location](emptied-former-store-is-never-marked.md).
