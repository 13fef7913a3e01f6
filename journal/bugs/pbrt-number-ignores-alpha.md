# A pbrt image that gave a number was read by its colour, and not its alpha

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A float `imagemap` of a file with alpha gave the mean of its colour as a roughness, a height or a mix's `amount`. pbrt's default filter takes the alpha, unless that is all ones.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** Only a shape's `alpha` followed that rule.

**Fix.** Every number does.

**Test.** `import.PbrtMaterial.ANumberIsAnImagesAlphaUnlessThatIsAllOnes`, which was seen to fail without the fix. The rule was read in pbrt's source, and pbrt was not run.

**Cost.** Such a file is decoded twice, and its scene has a new id. The samples have kept theirs.

**Attempts to break it.** An independent review read pbrt's image readers too. They drop the alpha of a TGA, and of a PNG that is grey or has a palette, so the first fix
made such a number wrong where it had been right. They also apply a texture's `encoding` to the alpha. Ferry now does both for a number. The test had expected a TGA's alpha,
and now has three kinds of file, which were seen to fail without that change. A shape's `alpha` is as it was: that of any file, as it is stored.
A second review found the changed test stricter than the one before it.
