# A Blender lamp was 10,000 times too bright or dim if its export was scaled to the stage's unit

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** An export in centimetres, referenced with a scale of 0.01 into a stage in metres, had a lamp of 70,000 for 7. That came with
[an earlier fix](blender-export-under-a-shot.md). An export in metres, scaled by 100 into a stage in centimetres, had one of 0.0007, as it did before.

**Found by.** An independent tester of the fixes, on the real program.

**Cause.** A lamp's power was converted to the export's own unit, though its area is measured in the stage.

**Fix.** If the stage declares another unit, Ferry takes whichever of the two is nearer to the scale that the export's root has there.

**Test.** `system.usd_blender.Layers.test_a_lamp_is_as_bright_if_its_export_is_scaled_to_the_stages_unit`, which was seen to fail without the fix.

**Cost.** Such stages bake to other scenes. The scale is a guide only: it misleads if a set is also resized tenfold, or if the export has no root and its objects are so scaled.
A point instancer's scale does not count, and of instances that share a prototype only the first one's does.

**Attempts to break it.** None yet.
