# Blender's add-on ignored the film's exposure, and some settings of nodes

**Status:** fixed. **Kind:** wrong picture.

**How it showed.** A frame with a film exposure of 0.25 was four times as bright as in Cycles. Then 102 squares, each with one node and one of its settings, were rendered by both.
These differed with no word. The figure is the RMS difference, where the squares that agree have 0.001 to 0.04.

| Setting | Difference |
|---|---|
| A normal map in another space, or on another UV map | 0.2 to 0.7 |
| From Instancer, and the object of a Texture Coordinate | 0.44 and 0.09 |
| An image with an alpha that no node reads, and the alpha mode None | 0.21 and 0.36 |
| An image's colour space, and its own texture mapping | Up to 0.23, and 0.15 |
| A clamped Map Range that falls | 0.19 |
| A rough surface's distribution, and that of sheen | Up to 0.11, and 0.06 |
| Bump, which had an eighth of its depth | 0.08 |
| Cubic filtering | 0.06 |

No release had this.

**Found by.** The tester of [the add-on's other settings](blender-add-on-drops-settings.md) found the exposure, and the author of the fix the rest.

**Cause.** The add-on knew only one choice of each node. The exporter writes none of these, and gives a bump's distance for each unit of uv.

**Fix.** The exposure is the camera's `exposure`, and a bone can have the focus. Each setting above is refused by name, but only where it changes the picture. So are these, which were judged by what the export has and not by a render:
a subsurface method, a sky's mirror ball, scale or location, a lamp's lack of shadows, portals, a view layer's world and its filters, transparent glass, and an aperture's shape.

Extensions, the four types of Mapping, the clamps of Math and Mix, a Mix's factors, an inverted rotation, a named UV map, and a lamp's exposure and Normalize were like Cycles.

**Test.** `test_the_films_exposure_multiplies_the_light` and `test_a_lost_setting_is_named_only_if_it_changes_the_picture` of `system.blender_addon.Addon`. Both were seen to fail without the fix.

**Cost.** A material with a Bump node now needs `materials` to be allowed. The add-on reads the pixels of each image that has an alpha which no node uses.

**Attempts to break it.** A tester tried three exposures, two colour spaces and three other settings, which matched Cycles within 4%, and four settings of textures, which were refused. Cycles' clamp on direct light was still ignored, so a picture was twice as bright as Cycles'. That clamp is now refused too.
