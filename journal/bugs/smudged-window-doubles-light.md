# A window with a roughness map let in up to twice the light

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/smudged-window-doubles-light`.

**How it showed.** A window that was 15% smudged gave the floor 1.84 times the sunlight of a clear one.

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** A retraced shadow ray read the finest level of the map and found a pane. A bounced path read a coarse level, found rough glass at
the same place, and sampled the same light again.

**Fix.** A ray that competes with light sampling reads all the textures of a sheet at the finest level, as light sampling does.

**Test.** `test_panes.Panes.test_a_smudged_window_lets_in_each_ray_of_light_once`, which was seen to fail without the fix.

**Cost.** Bounced rays read more pages of the textures of thin glass.

**Attempts to break it.** An independent review only reran the script, which holds.
