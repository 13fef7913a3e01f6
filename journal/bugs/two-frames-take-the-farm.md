# Two frames took the whole farm

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `coordinator/two_frames_take_the_whole_farm`.

**How it showed.** One artist got 99% of `image-space`, and another's first frame was refused.

**Found by.** An independent tester of the coordinators, on real farms.

**Cause.** The rule for shares left out the new job's size.

**Fix.** An artist who holds some of a resource may not pass half of it. See [the design](../one-ledger-of-room.md).

**Test.** `coordinator.RoomApart.ASecondFrameMayNotTakeAnArtistPastHalf`.

**Cost.** A second frame of over a quarter of a limit waits until the first has had its time.

**Attempts to break it.** An independent tester reports: Raced six submits, which gave one artist 48%; a refinement then took her to 96%, as operations.md allows though promises.md says half at most, and another's small frame was still taken.
