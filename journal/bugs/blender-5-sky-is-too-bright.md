# A PNG or JPEG sky from Blender 5.2 was too bright and pale

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** The frame's mean was 0.47, 0.29 and 0.24, where Cycles and the export of 4.5 gave 0.37, 0.21 and 0.18.

**Found by.** An independent tester of scenes, who compared the exports of Blender 4.5 and 5.3 with Cycles.

**Cause.** From 5.2 on, Blender labels each light with the space that it worked in. Ferry took a light's own linear label to be that of its image of integers.

**Fix.** Not for a light of Blender's.

**Test.** `test_a_lights_working_space_is_not_that_of_its_8_bit_image`, of `system.usd_blender.Releases`.

**Cost.** A sky of integers that is truly linear must say so in its header or its attribute, since Blender's export is the same for both.

**Attempts to break it.** An independent tester reports: A JPEG sky and a 16-bit PNG sky from Blender 5.3, with and without MaterialX, were within 2% of Cycles.
