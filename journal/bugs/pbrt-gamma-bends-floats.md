# pbrt's `encoding` of a gamma was applied to an image of floats

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** An EXR of 0.5 with `"gamma 2.2"` showed 0.22. In pbrt an encoding is only for integers.

**Found by.** An independent tester of scenes.

**Cause.** The curve was applied after the image was decoded, whatever it held.

**Fix.** It is left out for a file that holds light.

**Test.** `PbrtMaterial.AGammaIsOnlyForAFileOfIntegers`.

**Cost.** Such a texture's header is read once more.

**Attempts to break it.** An independent tester reports: An HDR and a UDIM set of EXRs stayed linear, a 16-bit PNG took the gamma, and missing files rendered once allowed.
