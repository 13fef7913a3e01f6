# One small disk made a full farm refuse a push for good

**Status:** fixed. **Kind:** false refusal. **Reproductions:** `core/small_disk_makes_a_full_farm_exit_2`.

**How it showed.** One worker had 30 MB free. Once the others were short too, every push exited 2 and named that worker. Without it the push exited 75, old images made way, and the next try succeeded.

**Found by.** An independent tester of the core.

**Cause.** If the free space was too little, every worker was given a share, also one whose disk could never take any. So the scene seemed impossible, and no room was asked for.

**Fix.** The shares are then bounded by what each disk would hold without the farm's data.

**Test.** `coordinator.Placement.ADiskThatCouldNeverTakeAnyGetsNoneThoughTheOthersAreFullForNow`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: Reran its script, and pushed and generated on a full farm whose small disk had eight sizes from 10 to 72 MB; every refusal exited 75.
