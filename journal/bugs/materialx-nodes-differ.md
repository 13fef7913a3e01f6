# Some MaterialX nodes gave other values than MaterialX's own library

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** Random graphs of constants were compared with an evaluation of the definitions and node graphs of MaterialX 1.39.5, and 225 of 2,314 differed.
`colorcorrect`, `saturate`, `hsvadjust` and `luminance` changed a colour's alpha, and so its cut-out. `combine2` of a colour and an alpha, `convert` to a longer vector,
`dotproduct` of four numbers, `ifequal` with no `value1`, a test that gives a boolean, and `range` below its range with a gamma were wrong too. So were a `tiledimage` with
real-world sizes, an image whose file came from a `constant` node, `normalize` of an image, and a negative colour among images with different mappings. None got a warning.
Nor did some things that Ferry ignores, such as a coat's own normal map or a pattern that is computed from the normal.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** Every value has four lanes, and the nodes did not look at their types. Some inputs were never read.

**Fix.** The nodes follow the library. A computed colour that may be negative is raised before it is stored, by one at most, and lowered again as it is shaded.
What Ferry ignores gets its warning, and is in the guide's table. Then none of 4,628 such graphs differed. Of 1,024 rendered graphs of images with
different mappings, three did: two by a mix's weight beyond 1, and one by a colour far below -1. Those are clamped, which is now among the approximations that get a warning.

**Test.** `system.usd_nodes.Nodes`, all of which were seen to fail without the fix.

**Cost.** A stage that uses these nodes may have a new id. The samples have kept theirs, and their warnings.

**Attempts to break it.** An independent review read the change, and put four ordinary adjustments of an image's colour under an image with another mapping, where they are now stored
raised. None had a warning, and each was within 0.004 of what the build before gave. It made no comparison of its own with MaterialX's library.
A second review read the one changed assertion of `test_usd_nodes`. It no longer tells the path `/m1` from `/m10`, but still asks for exactly one warning with each text.
