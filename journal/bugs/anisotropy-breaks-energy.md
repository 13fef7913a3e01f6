# Anisotropic plastic gained energy, and anisotropic glass lost most of it

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/anisotropy-breaks-energy` (W6 of the ledger).

**How it showed.** White plastic gave back 109% of the light, and a clear slab 43%.

**Cause.** Their albedos were guessed from isotropic tables.

**Fix.** They are integrated at each hit, over a fixed lattice of facets. So is that of rough glass with an index within 0.1 of one, which was
11% out near its surface.

**Test.** `shading.Anisotropy.WhiteDielectricsVanishInAFurnace`. The script was seen to fail without the fix.

**Cost.** A hit on anisotropic plastic samples 34 more facets, and one on anisotropic solid glass 377.

**Attempts to break it.** None yet.
