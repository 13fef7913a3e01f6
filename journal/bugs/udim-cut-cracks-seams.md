# A cut at a UDIM border could open a crack at a seam

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** W9 of the ledger. Where a cut edge was also a seam of uvs or of materials, a gap as wide as a rounding error opened beside it.

**Cause.** The crossing is rounded off its edge, and the triangle across the seam has no corner there.

**Fix.** An edge that has no twin with the same uvs in its mesh gets a sliver between itself and each crossing. A crossing that is exactly on its edge
gets none, so a transform's rounding can still part it from the edge.

**Test.** `import.UdimSink.CuttingOpensNoCrackAtASeam`, which was seen to fail without the fix.

**Cost.** One more triangle for each cut of a seam or of an open edge.

**Attempts to break it.** None yet.
