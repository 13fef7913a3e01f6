# A pbrt image that gave a number was read by its colour, and not its alpha

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A float `imagemap` of a file with alpha gave the mean of its colour as a roughness, a height or a mix's `amount`. pbrt's default filter takes the alpha, unless that is all ones.

**Cause.** Only a shape's `alpha` followed that rule.

**Fix.** Every number does.

**Test.** `import.PbrtMaterial.ANumberIsAnImagesAlphaUnlessThatIsAllOnes`, which was seen to fail without the fix. The rule was read in pbrt's source, and pbrt was not run.

**Cost.** Such a file is decoded twice, and its scene has a new id. The samples have kept theirs.

**Attempts to break it.** None yet.
