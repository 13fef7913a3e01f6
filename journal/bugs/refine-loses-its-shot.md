# An acknowledged refinement lost its shot

**Status:** fixed. **Kind:** lost data. **Reproductions:** `coordinator/refine-loses-its-shot`.

**How it showed.** A job was refined just before it expired, while etcd was slow. Both copies of the shot were collected, and the
new job paused for ever.

**Found by.** The independent review of 50a9a74 that covered the coordinator.

**Cause.** Nothing held the shot between the old job's expiry and the commit of the new one. Nor did a refinement look whether the
shot still had its copies.

**Fix.** `JobBoard::add` holds the blobs of every job that it records. A refinement waits for two copies, and is refused with 75
if there is none.

**Test.** `coordinator.JobBoard.AJobHoldsItsShotWhileItIsBeingRecorded`, and
`test_lost_shot.LostShot.test_one_repeated_submit_brings_back_both`, which was seen to fail without the fix. That test used to
expect the refinement to be acknowledged.

**Cost.** None.

**Attempts to break it.** An independent review ran the reproduction again, and read the changed test. It is as strict as it was:
one repeated submit must still bring back both blobs, and the refined image must still have the right bits.
