# A film of 256 sums lost light on a farm

**Status:** fixed. **Kind:** wrong answer.

**How it showed.** With 64 light path expressions, 17 light groups and every layer of the first hit, the last group's light did not reach its home. It was found by reading the code.

**Cause.** `ResultMerger` keeps in one byte how many of a pixel's sums are in use, and 256 became none.

**Fix.** The count stops at the number that stands for all of them on the wire.

**Test.** `protocol.ResultMerger.KeepsTheLastSumsOfTheLargestFilm`, which failed before the fix.

**Cost.** None.
