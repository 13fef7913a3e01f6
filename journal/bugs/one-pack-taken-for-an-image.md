# One pack was taken for a whole image

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `operator/moved_store_keeps_part_of_image`.

**How it showed.** A job was `stored` with 0.3 of its 4.2 MB in the store, and was never completed. Drains and evictions went by the same answer.

**Found by.** An independent tester of the operator's tools.

**Cause.** The listing skipped the rest of an image after its first pack.

**Fix.** The listing counts each image's tiles, in packs of the right size. A job that is short of any is opened and completed. An open job lists its packs again if the catalog contradicts it.

**Test.** `StoredMeansStored.AnImageThatLacksAPackIsCompletedWithNobodyAsking`.

**Cost.** A listing reads every page of an image with over 1,000 packs, and not just the first.

**Attempts to break it.** An independent tester of the store tried the fixes of that area together, not this one alone. That found [starved backups](polled-backups-starve-each-other.md), [a reused name](going-back-loses-a-reused-backup-name.md) and [an emptied location](emptied-former-store-is-never-marked.md).
