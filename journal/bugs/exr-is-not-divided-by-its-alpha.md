# An EXR's colour is not divided by its alpha, as a TIFF's is

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A surface whose colour and opacity of a half come from one EXR had a red of 0.26, where Cycles had 0.41. A TIFF that is made from that EXR is divided, so the two give different pictures. Soft edges of cut-outs are dark.

**Found by.** An independent tester of scenes.

**Cause.** OpenEXR's colours are multiplied by alpha by convention, with nothing in the header to say so. Ferry divides only where a file says it.

**Fix.** The use of the image decides, as in Cycles. Where a USD material's opacity reads an EXR's alpha, its colours read that file divided (`shading/straight_colors.py`), even through another node. A glTF base colour is divided if it cuts the surface.
To divide every EXR would be wrong: pbrt takes the channels as they are, and skies and packed data have alphas that multiplied nothing. A colour that reads the alpha for itself, as MaterialX's `unpremult` does, is left alone, or it would be divided twice.

**Test.** `test_an_exr_with_alpha_gives_the_picture_of_a_tiff_that_is_made_from_it` and `test_an_exr_is_divided_by_its_alpha_once_and_only_where_that_cuts_the_surface`, of `system.usd_materials.PreviewSurface`, and
`system.texture_files.ExrAlpha`, which were seen to fail without the fix.

**Cost.** An EXR that one material cuts by, and another uses without its alpha, is stored twice. An EXR whose colours were saved straight, against the convention, is now too bright at a cut-out's soft edges.

**Attempts to break it.** An independent tester tried one node and two, UDIM tiles, a scale, a threshold, another colour space, and MaterialX with and without `unpremult`. Each colour was divided once, and it was not divided where the opacity came from another file or from none.
