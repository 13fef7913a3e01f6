# A depth that asked for the closest sample was a mean

**Status:** fixed. **Kind:** wrong picture. **Reproductions:** `department/depth_ignores_its_closest_filter`, `public/closest_depth_is_a_mean`.

**How it showed.** A depth variable with Arnold's `closest_filter` or Karma's `zmin` was averaged, with exit 0. At the edge of a card before a wall, 63 pixels had a depth at which there was nothing.

**Found by.** A lighting department's trial, and a review of public files.

**Cause.** The film had only sums, and nothing read or checked a render variable's attributes.

**Fix.** The film keeps [the closest sample](../closest-sample.md), and `shot/output_controls.py` reads each renderer's filter. Any other filter that is not a mean is refused by name, and so is any other
option of a variable or a product that would change pixels. A product whose Arnold driver is `driver_deepexr` was written flat, and is now refused as deep.

**Test.** `system.usd_variables.Filters`, and `system.usd_variables.Options` for the other attributes.

**Attempts to break it.** A tester who had not written the fix rendered a stage whose depth and normal ask for Arnold's closest filter, with fog, smoke, glass and holdouts. The least depth of nine render layers equalled the beauty's in every pixel. A crop, an overscan, half floats and `--denoise` changed no depth. The layers were exact on a farm through killed workers, a killed leader, a pause, a refinement and a sequence, and no preview had a depth nearer than the final's. Nothing broke.
