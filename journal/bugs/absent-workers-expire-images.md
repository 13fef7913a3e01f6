# Images expired because workers were late to start

**Status:** fixed. **Kind:** lost data. **Reproductions:** `coordinator/absent-workers-expire-images`.

**How it showed.** Six of eight workers came up 8 s after the others, and two of three images expired on a farm that was a fifth
full.

**Found by.** The independent review of 50a9a74 that covered the coordinator.

**Cause.** `Retention` measured the farm by the workers that were up just then. A disk that could not be measured also counted as
full.

**Fix.** Admission goes by the workers that can write. For expiry, a worker that has been down for under ten minutes has the room
that it last reported, or any room if this leader has not heard it. While over an eighth are down, however long, the disks are not
taken for half full, and the limit on tiles is that of all the workers. So that workers which never return cannot keep the farm
full, old images also make way when their room is wanted. That waits for the same ten minutes, and takes only images that are
wholly on workers that are up. Strays are given up by the same count.

**Test.** `coordinator.RetentionTest.WorkersThatAreDownDoNotMakeTheFarmFull`, which was seen to fail without the fix. The other
tests of `RetentionTest` cover what happens when they stay away.

**Cost.** A job that needs the room of old images may be refused with 75 for ten minutes after workers go down, and once after
that.

**Attempts to break it.** An independent review found three ways in which an absence still expired images that were past their time.
Old jobs went with their removed scene when the repairs after one frozen worker of three made the disks look half full, as was seen
on a real farm. They went when the workers returned, before the copies that the repairs had left were collected. And they made way
for a repair that filled one rack while the other was down. `Retention` now judges all of these, distrusts the disks for 90 s after
a long absence, and counts the whole room of absent workers as coming back. The four tests of `RetentionTest` from
`NorTheCopiesThatThoseRepairsLeaveBehind` on show it; all but the one of `are_disks_crowded` were seen to fail without the fix.
