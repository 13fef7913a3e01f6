# `ferry live` kept the old picture when a sublayer was saved

**Status:** fixed. **Kind:** wrong picture. **Reproductions:** `department/live_misses_a_sublayer`.

**How it showed.** A lighter saved the stage's lighting layer, and the page went on showing the old lights. The same held for every other file of a source: references, payloads, clips, MaterialX files, textures, grids, includes, meshes and buffers.

**Found by.** A lighting department's trial of 98a71f27.

**Cause.** The command watched only the file that it was given.

**Fix.** It watches the `FileVersions` of the last reading, which is the list that already held a sequence to one version of its files. The list now also has the files that were missing, and the UDIM sets.
[The design](../live-files-and-unsaved-work.md) has the details.

**Test.** `tests/system/clients/test_live_sources.py` saves each kind of file, and compares the picture's bits with those of `ferry render`. Each of its tests was seen to fail without the fix.

**Cost.** Looking at the files takes up to about a twentieth of one core.

**Attempts to break it.** An independent tester saved a .usdz, a MaterialX include, template clips, nested pbrt includes and imports, a compressed mesh, a spectrum and a glTF buffer with an escaped name, by rename and in bursts, and swapped a folder. The picture came to have the bits of `ferry render` each time. [A file that hid another on the search path, and a path with an unusual space](live-misses-an-override.md), were missed, and are now followed.
