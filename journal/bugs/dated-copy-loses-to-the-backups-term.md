# A dated copy lost to a forgotten change of the term that was backed up

**Status:** fixed. **Kind:** lost data. **Reproductions:** its tests.

**How it showed.** `city` is pushed after a snapshot of etcd. etcd is put back, and `city` is pushed again with new workers. The old workers join, and the forgotten push wins. One of three things was enough:
the restored leader and half of its workers were behind, or the former leader was ahead with one worker, or a leader of d44ac740 had been ahead earlier. No release has this bug.

**Found by.** An independent tester of [the dates on copies](early-change-keeps-a-wrong-clock.md), which caused it.

**Cause.** Between two histories the time alone decided, and a copy with no date gave its serial as its time. Before, the restored leader's serials had followed the snapshot's, whatever its clock.

**Fix.** A change also follows the forgotten rest of any run that led up to it. A dated copy names its run. One with no date whose serial is within a few leaps of such a run was only pushed ahead by it,
so the serials decide, as they did before. Nearness alone would not do for dated copies, since the runs of two histories that start from one snapshot lie among each other.

**Test.** `HistoryTest.AChangeFollowsTheRestOfTheTermThatWasBackedUpWhateverTheClocks`, `HistoryTest.ASerialThatIsAheadIsNoTimeThoughItsCopyHasNoDate` and
`system.skewed_clocks.Behind.test_a_push_outlasts_the_rest_of_the_term_that_was_backed_up`, which were seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.
