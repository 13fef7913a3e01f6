# A cut at a UDIM border could open a crack at a seam

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** W9 of the ledger. Where a cut edge was also a seam of uvs or of materials, a gap as wide as a rounding error opened beside it.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** The crossing is rounded off its edge, and the triangle across the seam has no corner there.

**Fix.** An edge that has no twin with the same uvs in its mesh gets a sliver between itself and each crossing. So does a crossing that is exactly on its
edge, since a transform's rounding can part it from the edge. A sliver has the look of its triangle just inside the crossing.

**Test.** `import.UdimSink.CuttingOpensNoCrackAtASeam` and `ACrossingExactlyOnASeamIsJoinedToItToo`, which were seen to fail without the fix.

**Cost.** One more triangle for each cut of a seam or of an open edge.

**Attempts to break it.** An independent review found that exact crossings got no sliver, and that a sliver on the border of a set took a tile
outside it. Both are mended. `CuttingLeavesAClosedMeshClosed` is as strict as it was. `CutsByTheSecondCoordinatesIfTheSetReadsThem` now excuses triangles
with no area from having the uvs of their positions.
