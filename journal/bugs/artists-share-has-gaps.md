# An artist can take more than their share of the disks in three ways

**Status:** open. **Kind:** security. **Reproductions:** none but its tests.

**How it showed.** An artist who sets out to can fill the workers' disks up to their reserve, so that other artists' pushes are refused. They can
upload stray blobs under one leader after another. They can send a bake's source without end. Or they can push a scene, push a second that shares its
blobs, and remove the first. No data is lost, and `ferry remove` with `ferry token revoke` mends it.

**Cause.** Nothing durable says whose a blob is. A leader counts strays only in its memory, and never hears of a bake's chunks. A scene is charged once,
for the blobs that were new when it came.

**Fix.** None yet, and none was tried. Each worker could store the artist's name with a blob or a chunk, and report the sum for each artist. That would
replace all three estimates, but changes the workers' disks and heartbeats. Passing a scene's charge to a later one without knowing which blobs they
share would refuse ordinary pushes.

**Test.** The three tests of `test_full_disks.Shares`, which are expected to fail.

**Cost.** None.

**Attempts to break it.** An independent review showed each of the three on a real farm with small disks.
