# Anisotropic plastic gained energy, and anisotropic glass lost most of it

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/anisotropy-breaks-energy` (W6 of the ledger).

**How it showed.** White plastic gave back 109% of the light, and a clear slab 43%.

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** Their albedos were guessed from isotropic tables.

**Fix.** They are integrated at each hit, over a fixed lattice of facets. So is that of rough glass with an index within 0.1 of one, which was
11% out near its surface.

**Test.** `shading.Anisotropy.WhiteDielectricsVanishInAFurnace`. The script was seen to fail without the fix.

**Cost.** A hit on anisotropic plastic samples 34 more facets, and one on anisotropic solid glass 377.

**Attempts to break it.** An independent review reran the script, and found the changed test stricter than before. On a busy machine, a
frame full of anisotropic glass took 3.8 times the processor time that it had, and one of rough glass with an index of 1.05 took 4.9 times.
Anisotropic plastic took 1.06 times.
