# A drain did not copy the regions that were kept for going back to an earlier version

**Status:** fixed. **Kind:** lost data. **Reproductions:** its tests, and a tester's script.

**How it showed.** After an upgrade from 50a9a74, two workers were drained and given new disks. When the farm went back, 15 regions were lost. The old coordinators also
refused a `tokens` file with a revocation in it.

**Found by.** An independent tester of the operator's recipes, on the real programs.

**Cause.** The regions of a scene that this version cannot read are strays, and a drain did not count strays.

**Fix.** While the farm has such a scene, a drain copies every stray that is still kept. The manual says to delete the lines of revocations before going back.

**Test.** `coordinator.Drainer.CopiesTheStraysThatMayBeOfASceneOfAnotherVersion`, which was seen to fail without the fix.

**Cost.** Such a drain copies more, at about 128 blobs a second. `ferry remove --unused` spares it that.

**Attempts to break it.** An independent tester reran the original script, which passed, and read the change. No other case was tried.
