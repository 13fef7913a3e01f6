# A cube map was taken for a latitude-longitude map

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `public/cube_map_taken_for_latlong`.

**How it showed.** A dome with an OpenEXR cube map showed the wrong face in every direction, and the render exited 0. A shot's sky did the same.

**Found by.** A trial with other people's files and bug reports.

**Cause.** UsdLux's default `texture:format` takes the layout from the file, and Ferry did not read an EXR's `envmap` attribute.

**Fix.** An image's header gives its layout, and [a cube is resampled](../cube-maps.md) when it is imported. A dome's `cubeMapVerticalCross` is read too. Any other layout that a dome or a file names is refused by that name.

**Test.** `system.usd_cube_maps`, which was seen to fail without the fix, and `import.SkyLayout.*`.

**Cost.** A cube map takes a third more texels as a latitude-longitude map.
