# A fast copy straightens the courses of an instancer's slow ones

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** One copy of a point instancer goes out by 4 units and back while the shutter is open. It is blurred rightly, until another copy, which is out of view,
goes 1,000 units. Then it is sharp, and nothing is said.

**Found by.** An independent tester.

**Cause.** [`spans_for`](../../src/import/usd/translator/shutter.py) takes the fewest keys that miss by under a hundredth of the travel, and that travel was the fastest copy's.

**Fix.** Each copy's miss is measured against its own travel, so an instancer has the keys that its most crooked copy would have alone.

**Test.** `system.usd_motion.Coverage.test_a_slow_copy_keeps_its_course_beside_a_fast_one`.

**Cost.** One trembling copy costs keys for all. That was not timed.

**Attempts to break it.** None.
