# An instancer's copies of a volume count once if they lie in exactly one place

**Status:** open. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** Forty copies of thin smoke with one transform have an alpha of 0.02, as one has. A ten-thousandth apart they have 0.46. Two prims in one place add up rightly.

**Found by.** An independent tester.

**Cause.** Not traced. Copies with one prototype, object and transform seem to be taken for one, which is right only for surfaces.

**Fix.** None yet.

**Test.** `system.usd_volumes.Files.test_two_copies_in_one_place_are_twice_as_dense`, which is marked as expected to fail.

**Cost.** None.

**Attempts to break it.** None.
