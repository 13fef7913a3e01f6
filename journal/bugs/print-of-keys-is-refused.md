# A print was refused if an object or a material was named `keys`

**Status:** fixed. **Kind:** availability. **Reproductions:** `break-shots/print_of_a_piano_is_refused`.

**How it showed.** `ferry shot --objects` of an animated file printed a shot that Ferry refused.

**Found by.** An independent tester of the fixes to shots.

**Cause.** The checksums under that name were taken for keyframes.

**Fix.** `printed` is left out before keys are looked for.

**Test.** `test_a_print_may_have_an_object_or_a_material_named_keys` in `test_changed_sources.py`.

**Cost.** None.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.
