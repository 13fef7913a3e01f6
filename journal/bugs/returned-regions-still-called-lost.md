# Regions were still called lost minutes after a forgotten worker had brought them back

**Status:** fixed. **Kind:** broken promise. **Reproductions:** seed 61019 of `tools/history`, and the test below.

**How it showed.** Every holder of some regions was lost, and one was forgotten. It returned with its disk, and three minutes later, with slow disks,
the jobs were still paused.

**Found by.** A trial of the history checker.

**Cause.** A forgotten worker leaves the placement, and a worker reports only the regions that it is to hold. So each region stayed lost until a stand-in
had copied it from the returned worker, and the jobs waited for the last.

**Fix.** While a scene has lost regions, the leader looks for their blobs in its directory once a second, and makes any worker that has one a holder.

**Test.** `simulator.Stalls.LostRegionsAreBackAsSoonAsAForgottenHolderIsThoughCopiesAreSlow`, which was seen to fail without the fix.

**Cost.** Up to 2,048 look-ups a tick for each scene that has lost regions.

**Attempts to break it.** An independent tester killed and forgot three of four real workers, restarted the coordinators, and brought two workers back. All 53
lost regions were back in 2 s, and the next image was right.
