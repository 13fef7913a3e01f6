# The visibility and matte primvars of other renderers were ignored

**Status:** fixed. **Kind:** wrong answer.

**How it showed.** A card with `arnold:visibility:shadow = 0` cast a full shadow, with no warning. Camera visibility and mattes were ignored with one.

**Cause.** The importer did not read them, and a shot could hide an object only from the camera or from everything.

**Fix.** They become a shot's `objects`, which has new keys ([object visibility](../object-visibility.md)).

**Test.** `system.object_visibility` against closed forms, and `system.usd_visibility.Primvars`.
