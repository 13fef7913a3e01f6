# Leaves took the colour of the texels that are cut away

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** A leaf's `.tx` was a third as bright as the PNG that it was made from, at a distance and in bounced light. A PNG that was white around the leaf made it pale.

**Found by.** An independent tester of the importers and the renderer, on the real program.

**Cause.** A cut-out is tested at its finest, but colour comes from a coarser level, which averaged in texels that no ray can hit. `maketx` makes those black.

**Fix.** The importers pad a colour's image if it has the size and the mapping of the material's cut-out (`src/import/padding.h`). Each square of a quadtree in which nothing
shows takes the mean of what shows in its parent. That needs one bit a texel, and no change to the kernel or to a format.

**Test.** `system.padding.Leaves`, which was seen to fail without the fix.

**Cost.** Scenes with such materials bake to other textures, and each mask is decoded once more. An image that is also used with no cut-out, or with another, is stored twice.
The padding leans toward the colours of a leaf's edge. Emission, roughness and normal maps are not padded, nor is an image whose cut-out has another size.

**Attempts to break it.** An independent tester tried separate and inverted masks in pbrt and USD, images of one row or column, an empty mask and one of another shape.
Nine pushes after only the mask had changed each gave the id of a fresh bake. With images of 4096 by 4096, the peak and the refusals at four values of `--memory` were as
before the fix.
