# The saturated lights of an ACEScg stage are clipped to Rec. 709

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests, and a tester's script.

**How it showed.** Rendered in ACEScg, a dome of (0.05, 0.6, 0.1) came out as (0.23, 0.62, 0.11). So did other lights, emission and vertex colours. So did a sky's
image, emission from an image, and a colour that is made of images with different mappings.

**Found by.** An independent tester of the importers and the renderer, on the real program.

**Cause.** A bake and a shot are in Rec. 709, as [colour.md](../../docs/colour.md) says, and there such a colour has a negative channel. A shot's lights, the
light table and texels had none.

**Fix.** A light's colour and a constant emission may now have a negative channel, if ACEScg has that colour. `scaled_light` takes each into the gamut of the
shot, after its tints, so no light is negative in the space that is traced, and every weight of sampling is positive. A shot in Rec. 709 clips as the importer
did. Vertex colours are kept in ACEScg, as the images of [surfaces](acescg-colours-clipped.md) are.

**Fix of images.** Texels have no sign, and a sky or an emitter has only one lookup, so the three shares of a surface did not serve. The first plan was to
name the space of each image in the shot and in the light table, which changes two stored records. Instead a fifth texel format, `kWideRgbe`, is stored in
ACEScg and decodes to Rec. 709 with a sign. It has four bytes like the others, MIP levels and padding work on it unchanged, and no tag changes. It also takes
the place of a surface's three lookups. A texel multiplies a light by `filtered_light`, which cannot leave the gamut and does not jump at the edge of Rec. 709.
That is exact if either is grey, so the importer multiplies a stage's coloured light into its image, in ACEScg. A shot in Rec. 709 clips a light's image as it
loads it, and an emitter's texel as it shades.

**Limits.** Maths in a network, such as the tint of a coat on emission, is done in Rec. 709. A mesh's vertex colours are refused if one is outside 0 to 1 in ACEScg.

**Test.** `system.usd_acescg.WideColors`. Its tests of lights, tints, emission, images and vertex colours fail without the fix.

**Cost.** The probe changes. A shot in any space now accepts such a colour, and the schema cannot tell it from one that Ferry refuses. A stage must be baked
again. If a shot in Rec. 709 is laid over a stage for ACEScg, wide emission and vertex colours then give it other noise and rounding, since the ids of triangles
depend on their material. A channel that is zero in ACEScg gets four millionths of the brightest.

**Attempts to break it.** An independent tester rendered 108 random shots of wide lights, with tints, temperatures, fog and extreme strengths, and found no pixel that was
negative or not finite. The shots that `ferry shot` printed for stages with lights of pure primaries gave the same bits, as did a farm, and the denoiser kept a pure green.
