# Nested instances in a map's coordinates were misplaced, and vanished if they turned

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A tile had a point instancer 4,000,000 units from its zero, and 32 turned instances brought it back. Each was drawn up to a quarter of a unit from its place. If they turned while the shutter was open, most were
not seen at all. Nothing was said. Both were right before [instances stayed nested](../nested-instances.md).

**Found by.** An independent tester, who compared nests with their flattened twins.

**Cause.** A nest kept its members about the prototype's zero. An instance's turn is in floats, so its rounding was multiplied by that distance. Meshes had anchors for this, and nests had nothing.

**Fix.** The importer bounds the origins of the meshes in each prototype. A nest that is over four of its sizes from zero is kept about its midst, and its instances make up for that in doubles.
One that is over 262,144 units wide, such as that tile with a mesh at its zero, is multiplied out unless it saves a million instances.

**Test.** `test_a_nest_in_a_maps_coordinates_that_its_instances_bring_back`, of `system.usd_nests.Looks`. Without the fix, alpha was off by 0.10 on average, both still and turning.

**Cost.** Each nested list is read once more.

**What is left.** A nest that is both so wide and so large was [fixed later](wide-nest-is-misplaced.md).
