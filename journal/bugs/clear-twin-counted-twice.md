# A light just behind a clear one was counted twice

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** Two rectangles with `"opaque": false` that were a millionth apart lit a floor a third too brightly. In a wide scene a gap of 0.1 mm did the same.

**Found by.** An independent tester of [the fix that brought clear lights](usd-lights-cast-shadows.md), on the real program.

**Cause.** A ray that lands on a light takes that of its twins too, which are those within a shadow ray's margin. It went on from only a clearance beyond, which is less, and so met the twin again.

**Fix.** A ray that goes through a light leaves alone any twin that it is about to meet.

**Test.** `test_lights_a_few_roundings_apart_count_once` of `system.clear_lights.Stages`, which was seen to fail without the fix.

**Cost.** None that was measured.

**Attempts to break it.** Only by the tester who made it.
