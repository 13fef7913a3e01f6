# Cube maps

**Topic:** Shading and lights. **Question:** How does a sky in a cube's layout reach the renderer? **Answer:** The importer resamples it by latitude and longitude. **Key number:** a sun of one texel keeps its power within 5%

**Decision:** a cube of N texels a side becomes a map of 4N x 2N, each texel the mean of four bilinear lookups.
**Date:** 2027-01-10. **Status:** in use.

## The problem

[Ferry took a cube map for a latitude-longitude map.](bugs/cube-map-taken-for-latlong.md)

## The options

The first was rejected by argument, and not built.

| Option | For | Against |
|---|---|---|
| A third mapping in the kernel | No resampling | Its own sampling, pdf and seams in SIMD lanes, a new value in stored shots, and a branch for every sky |
| **Resampling on import** | The kernel, the formats and the farm stay as they are | 8N² texels for 6N², and a blur of about one texel |

A cube's texels are about half as wide at its corners as at the centres of its faces. One lookup for each new texel could miss a small sun there, so there are four.

## Which way a cube faces

OpenEXR defines the directions of both its layouts, so a cube shows what OpenEXR's latitude-longitude map of it would. A shot's sky has -z in its middle where OpenEXR has +z, and a cube is turned in the same way, so exchanging one file for the other moves nothing.
UsdLux does not say how its vertical cross lies. Ferry unfolds the cube as it is seen from inside, around the direction that is in the middle of a latitude-longitude map. This was not compared with another renderer.
