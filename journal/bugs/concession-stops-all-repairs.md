# One frame's lack of room stopped every repair

**Status:** fixed. **Kind:** lost data. **Reproductions:** `break-room2/concession_stops_all_repairs`.

**How it showed.** While a 4K frame made do with one copy, two workers left with notice. One lost disk then took regions of another scene and tiles of a finished image, though another disk had 50 GB free. No release has this bug.

**Found by.** An independent tester of room, on real farms.

**Cause.** A concession lowered the copies and domains that the membership asks of everything.

**Fix.** The membership's own spread knows no concession. Only two things ask for the lesser one: the tiles of a job that has not ended or is being traced, and regions that the store has, while it works. Both are mended again as soon as that no longer holds.

**Test.** `simulator.Room.AJobThatMakesDoWithOneCopyStopsNoOtherRepair` and `coordinator.Membership.OnlyUnfinishedJobsMakeDoWithOneDomain`.

**Cost.** Repairs take room beside such a job, as they do beside any other.

**Attempts to break it.** An independent tester reports: Forced a concession for a large frame, then gave one worker notice and destroyed the large disk; the scene and a finished image lost nothing.
