# A cube map was taken for a latitude-longitude map

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `public/cube_map_taken_for_latlong`.

**How it showed.** A dome with an OpenEXR cube map showed the wrong face in every direction, and the render exited 0. A shot's sky did the same.

**Found by.** A trial with other people's files and bug reports.

**Cause.** UsdLux's default `texture:format` takes the layout from the file, and Ferry did not read an EXR's `envmap` attribute.

**Fix.** An image's header gives its layout, and [a cube is resampled](../cube-maps.md) when it is imported. A dome's `cubeMapVerticalCross` is read too. Any other layout that a dome or a file names is refused by that name.

**Test.** `system.usd_cube_maps`, which was seen to fail without the fix, and `import.SkyLayout.*`.

**Cost.** A cube map takes a third more texels as a latitude-longitude map.

**Attempts to break it.** An independent tester wrote a tiled, mip-mapped EXR cube whose colours are their directions, and compared a mirror ball under it with the same sky as a latitude-longitude map. The mean difference was at most 0.0005 in a dome, in a Z-up stage and in a shot's sky. A TIFF cube and an angular map were refused by name. Another rendered an EXR cube and a cross in a dome, and a turned cube in a shot, on a farm of five workers. In mid-frame a worker lost its disk, the leader was killed and another worker was frozen. Each image had the bits of one machine's.
