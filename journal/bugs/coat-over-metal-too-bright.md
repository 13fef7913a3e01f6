# A coat over metal was up to 1.8 times too bright

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/coat-over-metal-too-bright` (W5 of the ledger).

**How it showed.** Against a real layer of glass over the same metal, a coat gave 1.20 to 1.69 for a low viewer.

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** The metal's Fresnel term was taken at the outer angle, and the light that the coat keeps in was a rough fit.

**Fix.** The metal is lit at the refracted angle. The chances that its light gets out, at the first try and at later ones, come from a table
of walks over the angle, both roughnesses and the index. The script's four cases now are within its 15%. In a sweep over diffuse and metal
bases of 0.1 and 0.8 the coat gave 0.89 to 1.06 of a real layer up to a roughness of 0.25, and 0.87 to 1.00 at 0.55. At 1 it gave 0.52 to 1.01, where the layer is no sure reference, since its own second facets are a guess. The ledger's 1.38 over a diffuse base was against a
walk that loses that light.

**Test.** `shading.CoatWalk.ACoatOverMetalIsCloseForALowViewerAndAHighIndex`. The script was seen to fail without the fix.

**Cost.** The table takes about 15 ms at each start.

**Attempts to break it.** An independent review only reran the script, which holds. The figure at a roughness of 1 was [looked into later](roughest-coat-over-metal.md).
