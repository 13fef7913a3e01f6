# Smoke was refused for a fast voxel that carried none of it

**Status:** fixed. **Kind:** refusal of sound input. **Reproductions:** `refusals/stray_speed_beside_smoke_refused`.

**How it showed.** One voxel of a grid of velocities was very fast, in a corner that had no smoke. The volume was refused as `motion`. With `--allow` it was baked 17 times, however slowly the smoke moved.

**Found by.** A review of Ferry's refusals.

**Cause.** The reader took the fastest voxel of the whole grid for the speed of the smoke. It also refused a velocity that was not finite, wherever that lay.

**Fix.** Only a velocity whose voxel overlaps something that the fields hold counts (`import/vdb/reader/stray_speeds.h`). An active voxel of zero holds nothing, unless the material makes something of a zero.
A velocity that is over twice as fast as any that counts is then taken as inactive, so that it cannot look back into the smoke and fetch a copy of it. Slower ones still blend with their neighbours at the smoke's edge.
A wild velocity within the smoke is still refused.

**Test.** `system.usd_volumes.Motion.test_wild_velocities_where_there_is_no_smoke_carry_nothing`, which was seen to fail without the fix. Its strays touch the smoke, lie ahead of it or far off, fill a tile,
are not finite, and lie in one of three grids of components.

**Cost.** Smoke whose surroundings are faster than itself is baked fewer times, so its noise changes.

**Attempts to break it.** A tester who had not written the fix put speeds of a million, of 3e38 and of both infinities beside, behind and far from a moving block of smoke, with and without a shutter. None was refused, and each left alpha as it was. Nothing broke.
