# Subsurface from Blender 5.2 was 4π times too shallow

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A backlit slab showed 0.06, where Cycles gave 0.93.

**Found by.** An independent tester of scenes, who compared the exports of Blender 4.5 and 5.3 with Cycles.

**Cause.** Ferry divided the radius of every Blender export by 4π, as Cycles did. From 5.2 on, its Random Walk takes the radius as OpenPBR does.

**Fix.** Only earlier exports are corrected. A flattened one is known to be later by the colour space on its material.

**Test.** `test_subsurface_has_its_stated_radius_from_5_2_on`, of `system.usd_blender.Releases`.

**Cost.** An export does not say which method it had. A material that uses Random Walk (Legacy) or (Skin) in 5.2 is now drawn as its file says, which is deeper than in Cycles.

**Attempts to break it.** An independent tester reports: A backlit slab from Blender 5.3 with a coloured radius, at 12 spp, was within 0.025 of Cycles at a scale of 0.03, and 12 to 16% darker at 0.3 (not explained).
