# A saturated texture under a pbrt coat was too saturated

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** W12 of the ledger. An orange texture under a coat was redder than the same colour as a constant, which agrees with pbrt.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** The fit of a spectrum was made only for constants.

**Fix.** A texture's texels are interpolated among the fits of 17 x 17 x 17 colours. The kitchen's blocks then differ from pbrt's by 0.0140 on
average, where they did by 0.0142.

**Test.** `import.PbrtMaterial.ACoatActsOnATextureAsOnAColour`, which was seen to fail without the fix.

**Cost.** Such a texture is computed while it is baked, which takes twice its memory. It is stored apart from its uses without a coat.

**Attempts to break it.** An independent review rendered 24 random colours, some on the edge of the gamut, as textures and as constants, under coats of three indices
and three thicknesses. No channel differed by more than 0.004.
