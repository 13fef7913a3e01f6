# A level set with a wide outer band is too thin

**Status:** open. **Kind:** wrong answer. **Reproductions:** `specs/level-set-with-wide-outer-band`.

**How it showed.** A ball with an inner band of 3 voxels has an opacity of 0.84 with an outer band of 3, and 0.27 with one of 18.

**Found by.** An independent reviewer of d44ac740 who compared Ferry with outside specifications.

**Cause.** From reading the code: `FieldOf::voxel_of` divides by the background, which is the outer band's width. The inside is filled with minus the inner one's.

**Fix.** None has been tried.

**Test.** `system.usd_mixed_features.Volumes.test_a_level_sets_outer_band_does_not_change_its_fog`, which is marked as expected to fail.
