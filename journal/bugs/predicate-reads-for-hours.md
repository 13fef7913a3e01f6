# A collection's predicate over nested instances can take hours to read

**Status:** open. **Kind:** hang. **Reproductions:** `known/predicate_reads_for_hours`.

**How it showed.** 46,656 copies took 78 s, so a hundred such instances need about two hours. Nothing is refused. It is what remains of [an earlier bug](particular-nests-read-slowly.md).

**Found by.** Ferry's own documents admitted it, and an independent reviewer of d44ac740 reproduced it.

**Cause.** From reading the code: such copies are read one by one, and `_require_few_copies` counts its limit for each outermost instance.

**Fix.** None has been tried.

**Test.** `system.usd_endless_work.Time.test_a_predicate_over_millions_of_nested_copies`, which is marked as expected to fail.
