# The colour under a coat

**Topic:** Importing and baking. **Question:** Why was coated orange redder than pbrt's? **Answer:** pbrt is spectral, so the importer fits a spectrum. **Key number:** Luminance 1.004 of pbrt's, down from 1.040

**Decision.** The pbrt importer fits a spectrum to a coated material's colour, because pbrt is spectral and an RGB coat would look
redder.
**Date:** 2027-01-04. **Status:** in use.

The first render of coffee (ec74528) had 1.040 times the reference's mean luminance, which passes.
But side by side its orange plastic was plainly redder, while the gray floor, which has the same
coat, matched to 1%.

Light that a coat traps bounces off the base many times, so a base of albedo R returns about
R / (1 - 0.57 R). That is not linear, and pbrt applies it at each wavelength of a smooth spectrum
fitted to the RGB value. The orange has R = 1 in red, where the curve is steepest, but its spectrum
is lower over much of the band that makes up red. pbrt also stops after `maxdepth` steps, which is
five bounces off the base.

So for a constant colour the importer now fits such a spectrum, sums pbrt's series on it, and picks
the base colour that gives the same result in Ferry's RGB series (34173e2). Nothing in it was fitted
to a picture. At 256 samples and 8 bounces:

| | The orange: red, green | Mean luminance against pbrt's: coffee | kitchen |
|---|---|---|---|
| pbrt | 0.381, 0.102 | | |
| The file's RGB | 0.475, 0.099 | 1.040 | 1.003 |
| Through a spectrum | 0.385, 0.103 | 1.004 | 1.003 |

A fit for every texel would take minutes, so a textured base is interpolated among the fits of 17 x 17 x 17
colours ([bugs/coated-textures-too-saturated.md](bugs/coated-textures-too-saturated.md)).
