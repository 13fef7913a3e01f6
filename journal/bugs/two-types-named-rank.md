# Two types were both `ferry::Rank`

**Status:** fixed. **Kind:** undefined behaviour. **Reproductions:** its tests.

**How it showed.** A test that included both headers did not compile. No build was seen to go wrong.

**Found by.** A developer of the workers.

**Cause.** The caster and the tile scheduler each had one, so the linker could have taken either's inline functions for both.

**Fix.** The scheduler's is `WorkRank`.

**Test.** `tests/worker/trace/bounded_turns_test.cpp` includes both.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.
