# The leader's memory grew with every version of a big scene

**Status:** fixed. **Kind:** crash. **Reproductions:** `limits/leader-outgrows-its-memory`.

**How it showed.** After 56 versions of a scene of 99,000 regions the leader had 1,273 MB, where the manual allows it 1 GB.

**Found by.** The independent review of 50a9a74 that covered the limits.

**Cause.** The library counted scenes, and not their size.

**Fix.** Each scene is charged for its regions, blobs and images, against `--library-memory`. Above half of that, older versions go after
ten minutes, and at the limit a push exits 75.

**Test.** `coordinator.SceneLimits.LargeScenesAreBoundedByTheLeadersMemory` and `coordinator.SceneLibrary.AFewLargeScenesAreACrowd`. They
were not run without the fix; the reproduction was.

**Cost.** With the default of 600 MB a farm holds about 30 versions of that scene at once. A studio that needs more must give its
coordinators more memory, and raise the option.

**Attempts to break it.** An independent review found by reading that the leader also kept its last four indices, of up to 512 MB each. It now keeps
256 MB of them, or else only the newest (`RecentIndices`, and `coordinator.RecentIndices.*`). The reproduction was not run again.
It also took the fix out by hand, and saw its unit tests fail.
