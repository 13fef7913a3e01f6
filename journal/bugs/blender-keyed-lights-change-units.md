# Blender's lights changed their units once their keys played

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** With `--time`, a sun of a glTF export was 683 times too dark, and a point lamp 12.6 times too bright. It came with the playing of `KHR_animation_pointer`; d44ac740 held them still.

**Found by.** An independent tester of scenes, who compared the exports of Blender 4.5 and 5.3 with Cycles.

**Cause.** Blender's exporter converts the keys of an intensity otherwise than the intensity: a sun's not at all, and a lamp's without dividing by 4π. Ferry divided all by 683.

**Fix.** It gives the keys the units of the intensity, in whichever lighting mode that was exported.

**Test.** `GltfUnread.PointersAnimateNodesMaterialsCamerasAndLights`, which expected keys in the units of the intensity, and now has those that Blender writes.

**Cost.** A later Blender that mends its exporter will need a test of its version.

**Attempts to break it.** Another developer exported a keyed sun, point and spot from Blender 5.3 in each of the three modes. In the Unitless mode a lamp was still 12.6 times too bright, which is now mended too.
An independent tester reports: BROKEN IN PART, and mended on branch leads4 (its journal file is updated): of a keyed sun, point and spot from Blender 5.3 in three lighting modes, the point and the spot were 12.6 times too bright in the Unitless mode.
