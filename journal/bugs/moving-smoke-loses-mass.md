# Smoke that had velocities only where it was lost its mass

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A box of smoke that moved by its own width kept two fifths of its alpha, and had no blur ahead of it. One wild velocity also made a tiny grid take over a minute to bake.

**Found by.** An independent tester, on the real program.

**Cause.** Each voxel looked back along its own velocity, and those ahead of the smoke had none. Every voxel within reach of the fastest was tried.

**Fix.** Velocities are carried forward first, and only the cubes that they reach are tried (`import/vdb/reader/flow.h`).

**Test.** `system.usd_volumes.Motion`, which was seen to fail without the fix.
