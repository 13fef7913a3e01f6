# A peer's split samples could stop a keeper

**Status:** fixed. **Kind:** crash. **Reproductions:** its test.

**How it showed.** It was not seen on a farm.

**Found by.** A reading of the asserts that a message can reach.

**Cause.** Each sum of a split sample was in range, but their total in the pixel was not checked, and `put_sum` asserts that range.

**Fix.** `add_results` checks a pixel's sums once its samples are added.

**Test.** `protocol.Results.WhoseSplitSampleTakesASumOutOfRangeAreRefused`.

**Cost.** One comparison for each sum of a piece, in a shot with a clamp.

**Attempts to break it.** None yet by anyone but its author.
