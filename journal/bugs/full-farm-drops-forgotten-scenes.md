# A full farm deleted the scenes that a restored etcd had forgotten

**Status:** fixed. **Kind:** broken promise. **Reproductions:** D7 of the ledger.

**How it showed.** After etcd was put back to an earlier state, disks that were full lost the blobs of the later scenes after
`keep-images`, and not after the promised day.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** A full farm gives up its strays, and could not tell those that an earlier leader had let go from those that etcd had
lost.

**Fix.** Each worker keeps a mark on its disk of how many changes to scenes etcd has had. A leader that hears a mark which is
ahead of etcd, or is another farm's, records that, and no stray goes early until `keep-unused` has passed.

**Test.** `test_full_disks.SmallDisks.test_a_full_farm_keeps_the_scenes_that_etcd_forgot`, which was seen to fail without the fix.

**Cost.** Such a farm stays full until its scenes are pushed again and `ferry remove --unused` is run, as its log says. Workers
have a new file, `library/mark`, which they sync after each push or removal. Heartbeats, plans and the farm's record have a new
field.

**Attempts to break it.** An independent review read the change and ran its test, and found nothing.
