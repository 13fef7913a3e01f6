# Removing a scene with 99 names killed both coordinators

**Status:** fixed. **Kind:** crash. **Reproductions:** `coordinator/removal-of-many-names-crashes`.

**How it showed.** `ferry remove ID` aborted the leader, and then the standby.

**Found by.** The independent review of 50a9a74 that covered the coordinator.

**Cause.** All the names were erased in one transaction, which may have fewer than 100 operations.

**Fix.** The removal and its version are one write, and the names are erased after it. A new leader erases the names of any removed scene.

**Test.** `coordinator.SceneLibrary.RemovesASceneWithAnyNumberOfNames` and `ANewLeaderFinishesARemoval`. They were not run without the fix;
the reproduction was.

**Cost.** None.

**Attempts to break it.** An independent review reran the reproduction, which held.
It also took the fix out by hand, and saw its unit tests fail.
