# Instances that differed were given the first one's prototype

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/instances-share-wrong-prototype`.

**How it showed.** Instances took another's materials, pose or mesh. Inherited texture coordinates, and a relationship on the instance's root, were
shared wrongly too.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** The key of a prototype, and the key of the cache that saves reading it again, left out collections, a binding's purpose, skeletons and
expression variables.

**Fix.** The key is made from the prototype's looks, transforms and posed points, and from what it inherits. Its identity has the expression variables
and its ancestors' clips. A prototype that depends on a collection, or on anything else outside it, is read again for each instance.

**Test.** The class `system.usd_omissions.InstancesThatDiffer`, all of which was seen to fail without the fix.

**Cost.** Stages with instances have new scene ids. Skinned prototypes are posed twice.

**Attempts to break it.** An independent review rendered 70 random stages of 32 nested instances each, with and without instancing. They mixed
purposes and strengths of bindings, collections, inherited primvars, subsets, point instancers and skeletons, and no pixel differed. By hand it found
that instances still shared an inherited colour space. That is now in the key, and so is all that a light's inputs give
(`test_by_the_colour_space_that_they_inherit`, which was seen to fail without it).
