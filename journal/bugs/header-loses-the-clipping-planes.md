# The camera in an EXR's header is not the picture's

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `department/header_loses_the_clipping_planes`.

**How it showed.** `ferry:camera` gave both clipping planes as zero. It also had the camera as the source's whole shutter opens, with all its motion, though a shorter `shutter` shows only a part of that.

**Found by.** A lighting department's trial.

**Cause.** A farm once [recorded no clipping planes](old-job-kills-every-leader.md), so the header left them out everywhere. It has recorded them since, and the header was not changed. The header never read `shutter_range`.

**Fix.** The header has the shot's planes, and the camera over the part of the shutter that the picture shows.

**Test.** `system.render.*.test_the_header_has_the_camera_of_the_picture`, which fails with 0.2.0.

**Cost.** None. A source's far plane that lies beyond the whole scene is still dropped by the bake, so that a shot can move the camera back, and the header gives it as 0.

**Attempts to break it.** A tester who had not written the fix rendered a stage with both planes and an orbiting camera, at a shutter of 0. The depths that the header's camera gives for the layer `position` matched the layer `depth` to 2e-6. A job with planes that 0.2.0 had paused finished on the upgraded farm. Nothing broke.
