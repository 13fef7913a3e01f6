# A USD material was not the one that its file means

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** With exit 0:

- The preview was drawn where the real surface was on Karma's context, or was made of closures. Arnold's standard surface was grey, and so was an image behind Maya's file node.
- A thin-walled leaf was black from behind.
- Inputs departed from their definitions. A specular weight of 2 reflected 0.04 for 0.08, and glass ignored the weight and the colour. OpenPBR's coat did not roughen its base. A preview's
  clearcoat kept an index of 1.5. Opacity was read from red. Version 1.0.0 of the standard surface was 25% too bright. Units were ignored. `luminance` gave 0.213 for red, and not 0.272.
- A .mtlx file with spaces between numbers, or with no `xmlns:xi`, was refused.

**Found by.** Public files and reports, and a reading of MaterialX's libraries.

**Cause.** The translator looked at two contexts, and mapped inputs by their names and not by their definitions. Ferry's material had no way to say several of them. The .mtlx reader was a strict XML parser.

**Fix.** [Following the definitions](../material-definitions.md). What is still approximated is refused by kind.

**Test.** `system.usd_surfaces`, and the cases of `tests/shading/bsdf/bsdf_extras_test.cpp`.

**Cost.** The probe changes. A scene that is already baked keeps its look; a stage must be baked again to gain the fixes.
