# Drains and repairs relied on a store that the farm knew to be gone

**Status:** fixed. **Kind:** lost data. **Reproductions:** `test-operator/drain_after_the_store_is_lost`, `test-operator/drain_trusts_a_store_that_is_gone`.

**How it showed.** `status` said that the store lacked its marker. Two workers that had everything were drained, or sent SIGTERM, while two others stayed. The scene lost 196 blobs, and the image could not be fetched.

**Found by.** An independent tester of the operator's tools.

**Cause.** Drains, repairs, the shelf and the eviction of images went by the last listing's word, however the store had fared since.

**Fix.** While the leader cannot list or read the store, it is no safe copy. The workers then keep up the copies that they have, as on a farm with no store. Nothing is called lost or traced again, since the store may return. A store that is only full still counts.

**Test.** `MovedStore.DrainsDoNotRelyOnAStoreThatIsGone` and `RepairsDoNotRelyOnAStoreThatIsGone`.

**Cost.** In an outage a drain takes as long as with no store, and full disks are not cleared of images. The leader takes up to 25 s to notice an outage.

**Attempts to break it.** An independent tester of the store tried the fixes of that area together, not this one alone. That found [starved backups](polled-backups-starve-each-other.md), [a reused name](going-back-loses-a-reused-backup-name.md) and [an emptied location](emptied-former-store-is-never-marked.md).
