# `motion:blurScale` was lost within a moving instance

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/blur_scale_is_lost_in_an_instance`.

**How it showed.** A card with a scale of 0 was three times as wide once its asset was instanceable.

**Found by.** An independent tester of pictures, who compared assets with their instances.

**Cause.** All of a prototype had the keys of its instance's own scale.

**Fix.** A prototype has a piece for each other scale within it, and each instance places each piece with the keys of that scale.

**Test.** `test_each_prim_keeps_its_scale_of_blur`, of `system.usd_organisation.Assets`.

**Cost.** One more instance for each copy and each such scale.

**Attempts to break it.** An independent tester reports: Scales of 0, 1 and 2 in one asset, also under a scale of 0.5 from above, gave the same picture as a reference, an instance, a nest and a point instancer.
