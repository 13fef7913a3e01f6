# A stage that asks for vectors stopped the shot's own blur

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A stage has no shutter, and a `RenderVar` for motion vectors. With `--time`, `--frames`, a keyed camera and a `shutter` it was refused. A `motion` that the shot stated was not blurred, with exit 0.

**Found by.** The refusal by the author of [the fix that caused it](motion-layer-changes-last-bits.md), and the lost blur by an independent tester of the fixes to pictures.

**Cause.** Such a shot has the source read as a still. But the stage's own settings had it read with drifts all the same, and those cannot be blurred.

**Fix.** The importer is told that the shot may blur by itself (`forgoes_vectors`). The print of a sharp frame, whose motions serve only its vectors, does not count as blurred.
A folder that `ferry bake` made of such a stage has drifts, and still refuses a `shutter`.

**Test.** `test_a_stage_that_asks_for_vectors_lets_the_shot_blur` and `test_a_print_whose_lamp_moves_keeps_the_vectors` of `system.usd_sharp_vectors.SharpVectors`.

**Cost.** The vectors of such a shot are only those of its own camera and lights, as with `--aovs motion`.

**Attempts to break it.** None yet by anyone but its author.
