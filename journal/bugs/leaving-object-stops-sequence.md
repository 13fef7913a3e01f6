# A holdout or a link stops a sequence where its object is hidden

**Status:** open. **Kind:** refusal of sound input. **Reproductions:** `user/leaving_object_stops_sequence`.

**How it showed.** The sequence exits 2 at the first frame where the object's visibility is off: the name "matches no object of the scene". So does a gain for a group whose only light is hidden.

**Found by.** An independent reviewer of d44ac740 who did a lighter's work from start to finish.

**Cause.** From reading the code: names are checked against each frame's scene, which has no record of hidden prims.

**Fix.** None has been tried.

**Test.** `system.usd_shots_in_motion.FromFrameToFrame.test_a_shot_may_name_an_object_that_leaves`, which is marked as expected to fail.
