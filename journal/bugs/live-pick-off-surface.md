# A click in `ferry live` missed the surface if the camera moved

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** With a camera's `motion`, points that were picked on the water lay up to 3.9 m above it. Aim, Highlight and the focus wrote them into the shot.

**Found by.** An independent tester of the clients, on the real programs.

**Cause.** The farm's ray had a random time, and its depth was laid along the ray of the time when the shutter opens.

**Fix.** The click's ray is of a camera that stands still.

**Test.** `system.live.Files.test_a_click_finds_the_surface_though_the_camera_moves`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester picked nine points of a plane with a moving camera: plain, with a lens, and orthographic. All lay within 4 mm of it, from
6 m away, in a frame of 16 by 8 pixels.
