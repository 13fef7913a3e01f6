# An EXR's colour is not divided by its alpha, as a TIFF's is

**Status:** open. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A surface whose colour and opacity of a half come from one EXR had a red of 0.26, where Cycles had 0.41. A TIFF that is made from that EXR is divided, so the two give different pictures. Soft edges of cut-outs are dark.

**Found by.** An independent tester of scenes.

**Cause.** OpenEXR's colours are multiplied by alpha by convention, with nothing in the header to say so. Ferry divides only where a file says it.

**Fix.** None yet. To divide every EXR would be wrong: pbrt takes the channels as they are, MaterialX has an `unpremult` node for it, and skies and packed data have alphas that multiplied nothing.
`UsdPreviewSurface` wants straight colours, but `UsdUVTexture` is defined to give the file's values. Cycles divides where the image's alpha is used too, which would need a flag from the translator to the decoder.
Until then, `oiiotool --unpremult` gives the expected picture.

**Test.** `test_an_exr_with_alpha_gives_the_picture_of_a_tiff_that_is_made_from_it`, of `system.usd_materials.PreviewSurface`, is expected to fail.

**Cost.** None.

**Attempts to break it.** There is no fix to try.
