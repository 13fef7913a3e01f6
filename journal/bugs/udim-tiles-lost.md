# UDIM tiles of a USD stage were lost

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/udim-tiles-lost`.

**How it showed.** Tile 1101 was black. A whole set was missing once a layer in another folder gave its input a colour space.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** USD's search for tiles ends at 1100, and the path was anchored to the strongest layer with any opinion.

**Fix.** The translator finds the tiles itself, from the layer that has the value.

**Test.** `test_a_udim_set_has_all_its_tiles_beside_the_layer_that_names_it` of `system.usd_materials.PreviewSurface`, which was seen to fail without
the fix.

**Cost.** None.

**Attempts to break it.** An independent review read sets with tile 1111 from a sublayer in another folder: through symbolic links, with other
four-digit numbers in the path, with `%(UDIM)d`, through an expression variable, and by an absolute path. Every tile was in its place.
