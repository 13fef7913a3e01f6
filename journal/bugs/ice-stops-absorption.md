# Absorption ended at the first tinted thing in the water

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/ice-stops-absorption` (W7 of the ledger).

**How it showed.** A lamp under four units of water should have been 0.0625, and was 0.93 with a slab of tinted ice near the top.

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** A ray remembered one solid, and was in the air once it left that.

**Fix.** A ray carries a stack of four solids. Clear glass inside an absorbing solid is on it too, so clear ice no longer absorbs as the
water does. A fifth solid displaces the one just inside the outermost.

**Test.** `test_solid_glass.Absorption.test_water_absorbs_again_beyond_the_solids_in_it`, which was seen to fail without the fix.

**Cost.** A ray's record is 8 bytes longer in memory. On the wire a ray with any extras is a byte longer, and two for each further solid.

**Attempts to break it.** An independent review reran the script, which holds. The older test of ice in water has another closed form and
the same tolerance.
