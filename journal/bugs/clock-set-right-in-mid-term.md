# A leader whose clock is set right keeps the serials of the wrong time

**Status:** fixed. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** etcd is put back, and the farm starts with two new workers. The leader and one of them are an hour behind when the first change is made, and are then set right. `city` is pushed.
The old workers join with a push of `city` that a later leader than the backup's had taken, and that one wins. Earlier releases do the same.

**Found by.** An independent tester of [the dates on copies](early-change-keeps-a-wrong-clock.md).

**Cause.** A run of serials follows the time at which it began. Another begins when the workers outvote the leader, but not when the clocks themselves are stepped. It takes a leader that is not outvoted at its first change,
and a change that is made while nobody is up who knows that etcd went back. A restart of the coordinators after the step avoids it.

**Fix.** Another run begins whenever the time that two domains and the leader vote for has run ahead of the steady clock. That replaces the rule that looked only at the correction. A leader with fewer than two domains cannot tell a step that corrects from one that errs, and follows neither.
The steady clock is allowed to be slow by an eighth, so a step of under a seventh of the run's age is not followed.

**Test.** `HistoryTest.SerialsFollowAClockThatIsSetForwardOnlyIfOthersBearItOut`, and `system.skewed_clocks.Behind.test_a_push_outlasts_a_later_term_once_the_clock_has_been_set_right`, which was an expected failure.

**Cost.** None.

**Attempts to break it.** An independent tester found that [dead workers voted for a wrong step](dead-workers-vote-for-a-wrong-step.md). A wrong step that live workers outvote, and the cases of leaders that are behind, held.
An independent tester reports: A clock set right and one stepped wrong held, but with half of the workers dead a wrong step was followed (dead-workers-vote-for-a-wrong-step).
