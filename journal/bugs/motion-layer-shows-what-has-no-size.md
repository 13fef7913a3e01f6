# With the layer of motion, a thing of no size shows as a speck

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A ground that grows from a scale of zero is absent from a sharp frame at that key. With the `motion` layer it shows, at about a 300th of the size that it has half a frame later. So it is in glTF.

**Found by.** An independent tester of the fixes to pictures.

**Cause.** For its vectors the source is read with motion, and a key that collapses [keeps a trace of its size](vanishing-mesh-light-leaks.md).

**Fix.** Such a frame is [read as its still is](motion-layer-changes-last-bits.md), so what has no size at the frame is left out.

**Test.** `system.usd_lost_light.LostLight.test_what_has_no_size_yet_is_not_in_a_sharp_frame`, and `system.usd_sharp_vectors.SharpVectors.test_what_has_no_size_yet`.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.
