# After a worker had frozen a few times, every later loss stopped the frame for half a minute

**Status:** fixed. **Kind:** broken promise. **Reproductions:** on a farm of five, freeze one worker for 18 s five times, and then kill another. Or freeze the whole farm for 14 s, and then kill a worker.

**How it showed.** The first freeze stopped the frame for 3 s, and the fifth for all of its length. The kill then stopped it for about 20 s. After the one pause of the whole farm, a kill stopped it for 24 s.
The documents say that lost rays are traced again after 1 s.

**Found by.** An independent reviewer, in an attempt to break [another fix](late-rays-are-taken-for-lost.md).

**Cause.** [The fix for late rays](late-rays-are-taken-for-lost.md) took any result under an abandoned ticket to show that the farm was slow. A worker that wakes sends home the results of the rays
that it had, so each freeze doubled every home's patience. A home that was itself paused gave up all its attempts as it woke, after a "silence" of 12 s, and then got their results.

**Fix.** A late result counts only while its piece is still open. If the piece has ended, the restart paid. A home also remembers no ticket that it gives up just after a pause of its own, of 8 s or more.

**Test.** `worker.HomeTest.LearnsNothingFromAPeerThatWakesWhenItsRaysHaveBeenTracedAgain` and `LearnsNothingFromItsOwnPause`, which were seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** Both reproductions were run again on a real farm. No freeze stopped the frame for over 3 s, and no kill for a whole second.
