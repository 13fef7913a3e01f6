# A pattern that crashes USD was blamed on a damaged layer

**Status:** fixed. **Kind:** crash. **Reproductions:** its test.

**How it showed.** With the collection expression `//{defined}/*`, Ferry said that USD's library had crashed, and that a layer may be damaged.

**Found by.** An independent tester of the fixes to pictures.

**Cause.** USD 26.11 crashes as it matches a short path, if a pattern's only `//` follows its plain path, and is followed by a predicate with no name and by further steps. That rule agreed with the library on each of some hundreds of random patterns.

**Fix.** Such a pattern is an error that names the collection and a pattern to use, before any binding or link is matched (`composition/path_patterns.py`).

**Test.** `system.usd_loose_ends.LooseEnds.test_a_pattern_that_would_crash_usd_is_named`.

**Cost.** It is also refused in a stage whose paths all happen to be long enough.

**Attempts to break it.** None yet by anyone but its author.
