# Paths with backslashes were called missing

**Status:** fixed. **Kind:** refusal of sound input. **Reproductions:** its test.

**How it showed.** A stage from Windows named `.\maps\wood.exr`. That image was refused as missing, and so were such layers, volumes and the images of a MaterialX file.

**Found by.** An independent tester of the clients and the importers, as a lead.

**Cause.** On Linux, USD's resolver takes a backslash for a part of a name.

**Fix.** A path that leads to no file is tried with slashes. A layer that names another so is changed in memory (`composition/arcs.py`), level by level. Value clips are not, and are still refused as missing.

**Test.** `system.usd_paths.Paths`.

**Cost.** A stage with such arcs is composed again for each level of them.

**Attempts to break it.** An independent tester reports: Time-sampled paths of images and volumes with backslashes, in a folder and in a usdz, gave the mean brightness of those with slashes.
