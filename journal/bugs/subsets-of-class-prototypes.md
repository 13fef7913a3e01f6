# Subsets lost their materials in a prototype under a class

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/subsets-of-class-prototypes`.

**How it showed.** The faces were grey.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** USD's list of a mesh's subsets skips abstract prims.

**Fix.** The subsets are listed with the walk's own predicate.

**Test.** `test_subsets_bind_their_materials_in_a_prototype_under_a_class` of `system.usd_omissions.InstancesThatDiffer`, which was seen to fail
without the fix.

**Cost.** None.

**Attempts to break it.** An independent review put subsets in point instancers' prototypes under a class, within native instances of classes, in the
random stages of [the shared prototypes](instances-share-wrong-prototype.md). They were the same with instancing and without.
