# A fast copy straightens the courses of an instancer's slow ones

**Status:** open. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** One copy of a point instancer goes out by 4 units and back while the shutter is open. It is blurred rightly, until another copy, which is out of view,
goes 1,000 units. Then it is sharp, and nothing is said.

**Found by.** An independent tester.

**Cause.** [`spans_for`](../../src/import/usd/translator/shutter.py) takes the fewest keys that miss by under a hundredth of the travel, and that travel is the fastest copy's.

**Fix.** None yet. Each copy's miss could be measured against its own travel or size, but one trembling copy would then cost keys for all.

**Test.** `system.usd_motion.Coverage.test_a_slow_copy_keeps_its_course_beside_a_fast_one`, which is marked as expected to fail.

**Cost.** None.

**Attempts to break it.** None.
