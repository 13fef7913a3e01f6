# Hiding one object could hide another

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/names-collide`.

**How it showed.** Hiding `crate_4680` also removed `barrel_7829`, and the same held for materials.

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** Scenes and shots knew a name only by its 32-bit Cryptomatte id.

**Fix.** They know it by a key of 64 bits, whose low half is that id. Among ten million names, the chance that any two share a key is three
in a million. A Cryptomatte still has 32 bits, as its standard says.

**Test.** `test_linking.Objects.test_names_that_share_a_cryptomatte_id_are_told_apart`, which was seen to fail without the fix.

**Cost.** Regions, instances and the light table have new formats, so scenes must be pushed again. An instance that travels with a ray is 4
bytes longer.

**Attempts to break it.** An independent review only reran the script, which holds.
