# Small parts of a large subdivision mesh were not round

**Status:** fixed. **Kind:** wrong answer.

**How it showed.** A cage of 2 cm, in one mesh with another that was 20 m away, was a square of 662 pixels. Alone it was a disc of 1,484.

**Cause.** No segment could be shorter than a 1,024th of the whole mesh, however much it turned.

**Fix.** Whatever its length, an edge has a segment for each 15 degrees that its normal turns from end to end, or that it turns itself, so that a flat leaf's outline is
round too. The berry has 1,466 pixels. Measuring each connected part by itself was not built: it would miss a berry on a stalk, and give each loose leaf the 3,400 triangles of a cube.

**Test.** `Cage.ASmallPartOfALargeMeshIsRound`.

**Cost.** The open chess set has 1.53 M triangles, where it had 1.27 M. A first attempt only took the floor away, and gave it 2.46 M: the rule above the floor goes by an edge's sharpest quarter,
which every bevel has. The pinned hash of `Cage.TheBitsAreTheSameWithAnyCompilerThreadsAndMemory` changed.
