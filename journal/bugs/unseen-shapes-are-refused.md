# A shape that no ray sees is refused for its material

**Status:** fixed. **Kind:** false refusal. **Reproductions:** `refusals/unseen_prims_material_refused`.

**How it showed.** A helper sphere with `arnold:visibility = 0` and a toon shader stopped the render, though it changes no pixel. So did its missing texture, a primvar that did not fit it, or its being NURBS.

**Found by.** A check of the promise that what is hidden is no error.

**Cause.** Such a shape stays in the scene, so that a shot can show it. [Only its controls](../unread-controls.md) were exempt from refusal, and not the rest of what is read for it.

**Fix.** While such a shape is read, every refusal of the translator's is a warning. Its material is read again for the first shape that is seen, and is refused then.
A mesh light is not exempt, since it shines all the same. A fault of a prototype's own geometry is exempt only if the prototype hides the shape itself, since all its instances share that geometry.

**Test.** `system.usd_bystanders.UnseenShapes`, which fails on 98a71f27.

**Cost.** A shot that shows such a shape [is refused](shot-shows-a-stand-in.md).

**Attempts to break it.** An independent tester tried hidden shapes in native instances and point instancers, beside seen ones with the same material, with missing and damaged files, and shown again by a shot, on one machine and on a farm. That found [two wrong pictures](shot-shows-a-stand-in.md). Four things still refuse a stage though no ray sees them, each by name: a damaged texture or grid, a face's bad index, a renderer's procedural, and a misfit primvar in a prototype that only its instance hides.
