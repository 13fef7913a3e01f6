# What a prim pointed at in another payload was lost

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/targets-in-unloaded-payloads`.

**How it showed.** A subset's material, a prototype's inherited material, a nested collection, an animation or a shader's input was missing if it lay
in a payload that was not loaded. So the scene depended on `--memory`. Prims for rendering under a proxy were also lost, if they were in a payload or
an instance.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** Only the direct bindings of the prims that the walk had reached were loaded.

**Fix.** `composition/targets.py` follows relationships, connections and collections, loading as it goes, wherever one is resolved. The walk also
looks into a proxy's payload or instance.

**Test.** The class `system.usd_omissions.Payloads`, all of which was seen to fail without the fix.

**Cost.** The payloads of proxies and guides are opened. One that is missing is still no error.

**Attempts to break it.** An independent review found that a proxy whose material lay in a missing payload had become an error. It is one now only if
something under it is drawn (`test_a_proxys_materials_may_be_missing_unless_something_under_it_is_drawn`, seen to fail).
