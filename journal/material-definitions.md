# Following the definitions of USD's surface shaders

**Topic:** Importing and baking. **Question:** How do USD's surface shaders keep their definitions? **Answer:** The translator does the arithmetic, and the material gains only what it could not say. **Key number:** Under 1% more instructions in a render

**Decision.** The translator does whatever is arithmetic on inputs, and the material gains a parameter only for what it could not say. **Date:** 2027-01-08. **Status:** in use.

**Problem.** See [the bug](bugs/usd-material-not-the-files.md). MaterialX 1.39's graphs for the standard surface, OpenPBR, UsdPreviewSurface and `gltf_pbr` were read input by input, and
[usd-materials.md](../docs/usd-materials.md) is the result. That reading found more than had been reported: a sheen's roughness was squared once too often, OpenPBR's base ignored the index of its coat,
and a surface that was partly glass gave both parts the mean of their colours.

**Where each is done.**

| | Choice | Why |
|---|---|---|
| A coat's roughening, OpenPBR's specular weight, `coat_affect_color` | The translator | They only change other parameters. A textured weight becomes a textured index, which the table of parameters gave for nothing. In the kernel, a roughness that a coat changes would have had to reach `regularize` and the test for a pane. |
| Rough diffuse, fuzz, Schlick's layer, the weight and tint of glass's reflection, separate colours | `SurfaceExtras` | No setting of the old parameters gives them. Their defaults change no bit. |
| Closures | Reduced to the one material | Running a graph at each hit is a larger piece of work. What does not fit is refused. |
| .mtlx syntax | A tokenizer of 40 lines | Patching the text for a strict parser needs a rule for each leniency. MaterialX's own wheel would be one more download for every user of USD. On the 128 files of MaterialX's libraries and the sample scenes, both find as many top-level elements. |

**Against Cycles 4.5.** Eighteen spheres, each with another graph of Blender's shaders, exported with MaterialX and lit by a sun and a sky. The mean red of the middle of each:

| | Cycles | Ferry | | Cycles | Ferry |
|---|---|---|---|---|---|
| Emission | 2.000 | 2.000 | Diffuse mixed with Glossy | 0.711 | 0.710 |
| Glass | 0.130 | 0.135 | Two Principled mixed | 0.573 | 0.576 |
| Refraction | 0.005 | 0.005 | Transparent by a mask | 0.609 | 0.616 |
| Rough Diffuse | 0.729 | 0.744 | Transparent and Principled | 0.619 | 0.622 |
| Glossy | 0.080 | 0.081 | Diffuse and Translucent | 0.149 | 0.150 |
| Metallic | 0.490 | 0.487 | Diffuse plus Emission | 0.825 | 0.826 |
| Sheen (blue) | 0.026 | 0.027 | Diffuse mixed with Emission | 0.571 | 0.573 |
| Principled glass | 0.416 | 0.410 | Principled mixed with Emission | 0.417 | 0.427 |
| Principled with a coat | 0.735 | 0.752 | Principled with a normal map | 0.182 | 0.210 |

The last had its map left in sRGB, which both renderers decode, so that its normals leaned far. Ten more cards and spheres were then compared, with maps of one colour in either space and strengths from 0.5 to 2.
Eight were within 4% of Cycles. Ferry was brighter by 5% at a strength of 2, and by 8% for a normal that leaned by some 50 degrees, with Cycles' bump correction on, and by 11% with it off. So the map is read as Blender means it, and the renderers
shade a steep normal differently. Beware that Blender's exporter does not overwrite the textures of an earlier export.

The images were of one colour: with noise, the two renderers differed at the spheres' poles. Sheen was 0.054 with Conty Estevez and
Kulla's lobe, which is why fuzz has its own. The coat was 0.598 with OpenPBR's default darkening.

The export is not what Blender renders: it writes a roughness for an alpha, a white diffuse closure for Transparent, and a wrong opacity for a mix with Emission. Those are undone for Blender's files only.

**Cost.** Scenes that 289be607 baked give the same bits. The lobes and the texturing of ToyCar, which has extras, take 4.7% more instructions, and those of the chess set 1.5%. A whole render of either takes under 1% more.

**Wrong guess.** Glass with a specular weight was first given the plain table of what its facets lose. At a roughness of one, a weight of 2 was then 6 to 7% off in a furnace, either way. Such glass is integrated
at each hit, as anisotropic glass is, and is within 3%.
