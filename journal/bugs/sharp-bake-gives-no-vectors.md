# A sharp bake gave a layer of zero vectors

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** An animated stage with no shutter was baked. `--aovs motion` on that folder gave zeros for a moving box, with exit 0, though the manual says that it is refused.

**Found by.** A tester of the layers of the closest sample.

**Cause.** The refusal applied only to a shot that stated `"shutter": 0`. A shot that states no shutter is just as sharp on such a scene.

**Fix.** That shot is refused as `motion` too. It still renders if it moves its camera or a light itself, or if the scene's own shot asks for the layer, as one that an earlier release baked may.

**Test.** `system.usd_shots_in_motion.WithinTheShutter.test_a_sharp_bake_refuses_the_vectors_that_it_lacks`, which was seen to fail without the fix.

**Cost.** A bake does not record what was animated. So one in which only a colour changes is refused too, and needs `--allow motion`.

**Attempts to break it.** An independent tester asked for vectors through `closest_motion`, `--frames`, a print, a `shutter_range`, a camera's motion of zero and a bake with no `--time`. Each was refused. A shot that moves its camera gets the vectors of a scene that stands still, as the fix says.
