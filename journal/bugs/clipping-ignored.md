# A camera's clipping planes were ignored

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/known-clipping-ignored`.

**How it showed.** A camera that looked through a wall by its near plane gave a frame that was all wall.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** A shot had no such planes.

**Fix.** A shot's camera has `near_clip` and `far_clip`, which USD and glTF cameras set. A camera ray starts at the near plane, and a hit beyond the
far one is a miss. Depth is still from the lens. USD's other `clippingPlanes` are refused.

**Test.** `test_it_sees_only_between_its_clipping_planes_and_depth_is_from_the_lens` of `system.usd_shots.Cameras`, and
`import.GltfShot.ACameraKeepsItsClippingPlanes`. The first was seen to fail without the fix.

**Cost.** A shot has two new keys, which the probe covers. A USD camera that gives no range has USD's own near plane of one unit.

**Attempts to break it.** An independent review compared the old and the new program on every sample, and on Blender's exports in metres and centimetres.
None lost anything. A camera with no range does lose what is nearer than one unit or beyond a million. That is USD's rule, and the guide now says so.
