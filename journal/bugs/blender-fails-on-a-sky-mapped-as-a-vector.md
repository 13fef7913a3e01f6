# Blender's add-on failed on a sky that was mapped as a vector

**Status:** fixed. **Kind:** crash. **Reproductions:** `clients/blender_fails_on_a_sky_mapped_as_a_vector`.

**How it showed.** A world's Mapping of the type Vector or Normal raised `KeyError: 'Location'`. The last release rendered it.

**Found by.** An independent tester of the clients.

**Cause.** A new check looked that input up by its name, and Blender finds no input that is disabled.

**Fix.** The check asks for the location only of a Mapping of points. The add-on looks up no other input that can be disabled.

**Test.** `test_blender_addon.Addon.test_a_sky_may_be_mapped_as_a_vector`.

**Cost.** None.
