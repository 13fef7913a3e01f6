# A move of the store stayed made after its coordinator had been corrected

**Status:** fixed. **Kind:** hang. **Reproductions:** none in the shared set.

**How it showed.** One coordinator led for a moment with a wrong `--store`, and was restarted with the right one. The farm stayed at the wrong place and called its scenes lost, and the doctor said to give that place to the other coordinator.

**Found by.** An independent tester of the operator's tools.

**Cause.** The other had never been given the wrong place, so it took itself for overlooked. etcd knew which locations each coordinator had ever been given, but not which was its latest.

**Fix.** A coordinator also announces its latest location. One is not overlooked if all that had the present location now have its own. It is usually elected before they have restarted, so an overlooked leader reads the announcements each second, and then ends its term.

**Test.** `simulator.MovedStore.AMoveEndsOnceNoCoordinatorHasTheNewLocation`.

**Cost.** One small record for each coordinator.

**Attempts to break it.** An independent tester reports: A move with a push at the wrong place was undone and lost nothing, but an abandoned move let an overlooked coordinator take the farm back later (abandoned-move-lets-a-standby-move-back).
