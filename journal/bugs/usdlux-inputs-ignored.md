# A stage's lights did not do what UsdLux says

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** Each of these rendered with exit 0, some with a warning.

| In the stage | Right | Ferry gave |
|---|---|---|
| A flat light with a cone of 85°, seen 60° off its axis | 0.312 | 0.625 |
| A strip of 4 by 0.1 with a cone of 89° | 0.99 | 4.94 |
| `diffuse = 0`, on a matte wall | 0 | 1 |
| An orange texture on a rectangle | Orange | White |
| `normalize` on a mesh light of area 4 | 0.5 | 2 |
| `noMaterialResponse`, and `independent` | 2, and the material's own glow | 2.81, and the light's glow |
| Maya's point light of radius 0 | A lit wall | Black |
| A distant light of 359° | 1 | Half of that |
| A dome with `primvars:arnold:camera = 0` | A black background | 1 |

**Cause.** The translator mapped each light to the nearest that a shot had. A shot had no beam or image on an area light, and no factors for lobes.

**Fix.** Shots have those keys ([area-beams.md](../area-beams.md)). Every property of the schemas has a row in docs/usd-lights.md, and works or is refused by its kind.

**Test.** `system.usd_lights`, against the schema's formulas, and `tests/shading/lights/area_pattern_test.cpp`.
