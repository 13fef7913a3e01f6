# A glTF skin or morph blurred through five poses, however it moved

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A lamp on a joint that turns 340 degrees within the shutter was off by 0.09 from the mean of its stills, and a quick morph by 0.2. Four whole turns did not blur at all. None was refused.

**Found by.** An independent tester of scenes.

**Cause.** A mesh that deforms took every fourth of the nodes' 17 keys, and nothing measured what that missed.

**Fix.** `PoseFit` measures the mesh's points at all 17, and keeps 5, 9 or 17 poses. A mesh that every other pose misses by a quarter of its travel, and a twentieth of its size, is refused as `motion`.

**Test.** `system.gltf_poses.Poses`.

**Cost.** With a shutter, up to about 16,000 triangles of each primitive that deforms are read 17 more times, and one that has Draco is decoded twice. A mesh that needs 17 poses bakes about four times as long, and one that needs five has the same bits as before.
Nothing is known between the 17 keys, so 16 whole turns within a shutter still look like none. Of a larger primitive, a part that is in none of the measured runs is not judged.

**Attempts to break it.** None yet by anyone but its author.
