# While a scene's index was lost, removed scenes were not collected

**Status:** fixed. **Kind:** hang. **Reproductions:** H9 of the ledger.

**How it showed.** Every copy of one scene's index was lost, and the leader changed. The new leader then freed no scene's disk, until that
scene was pushed again or removed.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** Only its index said which blobs were a scene's. Without it, those of a removed scene could not be told from this one's, which are
promised to stay.

**Fix.** etcd has a Bloom filter of each scene's blobs, which is written before the scene is held. A scene whose index cannot be had holds whatever its
filter may have, and that is never less than its own blobs. A scene from an earlier version gets its filter when a leader first reads its index, and holds
everything until then.

The day for which a stray is kept still starts again with each leader. That only keeps it longer, and a full farm gives strays up whatever their age.

**Test.** `test_copies.LostIndex`, which was seen to fail without the fix, `coordinator.BlobFilter.*`, and
`coordinator.BlobGcTest.ASceneWhoseIndexIsLostKeepsJustWhatItsFilterMayHave`.

On a real farm with a scene of 40,000 regions whose index was deleted, all its other blobs stayed, and all of a removed scene's went.

**Cost.** A new record in etcd for each scene, of two bytes a blob, from 1 KB to 256 KB. Earlier versions ignore it. While the index of a scene with
400,000 blobs is lost, a tenth of the garbage stays.

**Attempts to break it.** An independent review of a first, partial fix deleted the index on a real farm, and the removed scene stayed. A second deleted the index
of a scene that shared 56 of its 77 blobs with another, removed that other, and gave up the strays under three leaders. Every blob that was needed kept both copies, and all the rest went.
It also ran 180 seeds with removals, drains, lost regions and bakes, of which none failed. The change to `unheld_scene.patch` only follows a member's new name.
