# Blender's add-on rendered some everyday scenes wrongly, with no word

**Status:** fixed. **Kind:** wrong picture.

**How it showed.** Of 41 small scenes, 10 differed from Cycles. A surface with no material was too dark. A collection's holdout, ray visibility within an instance, a lamp's spread, nodes and ray visibility,
the world's ray visibility, and a material's volume or holdout were ignored. A scene with no light got Ferry's default lights. No release had this.

**Found by.** An independent tester, who compared each scene with Cycles.

**Cause.** Blender's exporter drops these, and the add-on looked only at the flags of objects outside instances.

**Fix.** The add-on gives the export Blender's default colour, keeps a dark scene dark, and refuses the rest by name.

**Test.** `test_a_bare_floor_and_a_scene_with_no_light_are_as_in_cycles` and `test_each_thing_that_the_exporter_drops_is_named` of `system.blender_addon.Addon`. Both were seen to fail without the fix.

**Cost.** The add-on visits every instance once for each frame.
