# Images expired because workers were late to start

**Status:** fixed. **Kind:** lost data. **Reproductions:** `coordinator/absent-workers-expire-images`.

**How it showed.** Six of eight workers came up 8 s after the others, and two of three images expired on a farm that was a fifth
full.

**Cause.** `Retention` measured the farm by the workers that were up just then. A disk that could not be measured also counted as
full.

**Fix.** Admission goes by the workers that can write, and expiry by every worker that is not forgotten, with the room that it
last reported, or any room if this leader has not heard it. So that workers which never return cannot keep the farm full, old
images also make way when their room is wanted. That counts workers that have been down for under ten minutes, and takes only
images that are wholly on workers that are up. Strays are given up by the same count.

**Test.** `coordinator.RetentionTest.WorkersThatAreDownDoNotMakeTheFarmFull`, which was seen to fail without the fix. The other
tests of `RetentionTest` cover what happens when they stay away.

**Cost.** A job that needs the room of old images may be refused with 75 for ten minutes after workers go down.

**Attempts to break it.** None yet.
