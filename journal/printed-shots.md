# A printed shot and an animated scene

**Topic:** Importing and baking. **Question:** How does a printed shot follow an animated file? **Answer:** It has a checksum of each value, and those that still match follow the scene. **Key number:** -

**Decision.** The printed shot of an animated file has a checksum of each of its values. Values that still match follow the scene.
**Date:** 2027-01-08. **Status:** in use.

**The problem.** The README has an artist print a shot and edit it. Under `--frames` that file held the camera and the lights at the frame of the print, in silence.

The choice was made by argument, and only the last was built.

| Option | Why not |
|---|---|
| A warning | The frames are still wrong, and a farm manager sees exit 0. It remains for a printed file that has no checksums. |
| Refuse a fixed camera over an animated one | A locked-off camera is a fair wish. |
| Print nothing that is animated | Scripts read the camera from the print, and one light cannot be edited without listing all. |
| Read the stage at the printed frame again, and compare | The camera's `look_at` depends on the baked scene's box, so it costs a whole bake. |
| Checksums | They add a line for each light. |
