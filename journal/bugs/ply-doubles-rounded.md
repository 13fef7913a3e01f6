# A PLY file of doubles in a map's coordinates lost its detail

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests, and a tester's script.

**How it showed.** A ball of 20 cm at (500,000, 4,000,000), in a PLY file with `property double x`, vanished from the picture, and nothing was said.
The same ball was right when a `Translate` put it there.

**Found by.** An independent tester of the pictures, on the real program.

**Cause.** The reader rounded each coordinate to a float about zero, which there has steps of 25 cm, before the scene had an origin.

**Fix.** A `SourceMesh` has an origin of its own, which goes into the transform of its runs, of its displaced surface and of a light that is made from it.
Where a file's coordinates are doubles or 32-bit integers, and the bulk of them lie over four times their own size from zero, that origin is their median.
Coordinates that a file declares to be floats are read as floats, as before. One file that holds two detailed places very far apart still has one origin.

**Test.** `import.PbrtPlyOnAMap.*`.

**Cost.** The positions of such a file pass through the scratch folder once more. A scene with such a mesh far from zero gets another id.

**Attempts to break it.** An independent tester compared a file of doubles on a map with its translated twin: plain, reversed, displaced, instanced and as a light beside
other geometry. They agreed, and no light came through the seam of two tiles. A mesh light on a map was unseen if the scene had no geometry near it, which was
[another bug](far-light-alone-is-lost.md).
