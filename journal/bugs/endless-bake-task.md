# A bake task kept the compute threads from frames for minutes

**Status:** fixed. **Kind:** hang. **Reproductions:** `security/endless-bake-task`.

**How it showed.** Ann generated a harbor with regions of one byte, and pressed Ctrl-C. Bob's frame of 0.3 s had not finished 90 s
later.

**Found by.** The independent review of 50a9a74 that covered security.

**Cause.** An idle worker runs tasks on its compute threads, and nothing stopped one when a frame came or its round ended.

**Fix.** A task looks at a flag before each chunk that it reads and each blob that it stores. The flag is set when its round is
over, and when it has held a compute thread for a second and a frame is being traced. It then begins again on a disk thread. A
task whose regions are too many is refused as soon as they are.

**Test.** `worker.BakeServiceTest.ATaskStopsOnceItsRoundIsOver` and `ALongTaskGivesUpItsComputeThreadToAFrameAndEndsBesideIt`.
Each was seen to fail without the fix.

**Cost.** A long task that a frame interrupts loses its work so far.

**Attempts to break it.** An independent review reran the reproduction, which holds. It also had a farm generate a
harbor of 150 MB while frames came and went, and got the id of a local bake.
