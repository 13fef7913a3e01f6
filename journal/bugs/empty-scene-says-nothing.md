# A scene with no geometry rendered with no word

**Status:** fixed. **Kind:** misleading output.

**How it showed.** A stage that had only a camera and a light, or whose geometry was all invisible, gave a picture of its sky and said nothing. So did such glTF and pbrt files.

**Found by.** A review of 98a71f27.

**Cause.** An import checked for a camera and for lights, but not for geometry.

**Fix.** Any reading of a source whose world is empty gives a warning, once for a whole sequence. It is not refused, because the picture is the one that the file asks for: a layer may be only a sky, and a
character may be hidden for some frames. Geometry that is missing because Ferry cannot read it is refused already, by its own name.

**Test.** `tests/system/importing/test_empty_scenes.py`. Its two tests of the warning were seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester tried a bare layer, a stage with only a camera, an instancer with no instances and an instance of an empty asset. Each gave the warning. A stage whose only mesh is hidden by a primvar does not, since a shot may show that mesh.
