# The saturated surfaces of an ACEScg stage were clipped to Rec. 709

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests, and a tester's script.

**How it showed.** Rendered in ACEScg under a white sky, a surface of (0.05, 0.6, 0.1) came out as (0.23, 0.62, 0.11).

**Found by.** An independent tester of the importers and the renderer, on the real program.

**Cause.** A bake is in Rec. 709, where such a colour has channels outside 0 to 1. The importer and then the kernel clamped those before converting back.

**Fix.** A colour is clamped only in the shot's own space. Texels cannot be negative, so in a stage that asks for ACEScg an image with wider primaries is kept
in ACEScg, and each of its channels is looked up alone and brings its share. [The images of lights](lights-clipped-to-rec709.md) were mended later, with a texel format that replaced those three lookups.

**Test.** `test_a_surface_keeps_its_colour_under_a_white_sky` of `system.usd_acescg.WideColors`, which was seen to fail without the fix.

**Cost.** Such an image takes three lookups. In an ACEScg shot, a colour above one is now clamped after its conversion and not before.

**Attempts to break it.** An independent tester tried wide images as EXR, PNG and a UDIM set, with a weight, a cut-out and a metalness map, and colours beyond 0
to 1 in both spaces. All held.
