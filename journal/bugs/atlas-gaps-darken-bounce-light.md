# Bounced light takes the colour of texels that no triangle uses

**Status:** open. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A ground of 256 grey islands of uv, on a black image that they covered two thirds of, looked right. The light that it threw on a card was 0.214, against 0.321 with no texture.

**Found by.** An independent tester of the importers and the renderer, on the real program.

**Cause.** A diffuse bounce widens the ray's cone so much that it reads one of a texture's coarsest levels, which averages the islands with their gaps.

**Fix.** None was tried. [Padding](foliage-takes-cut-away-colour.md) needs to know which texels show, and here that depends on every mesh that uses the image, where a bake makes each texture
from its file alone. Finer levels for bounced light would have workers fetch far more pages. An author can fill the gaps, as [material.md](../../docs/material.md) says.

**Test.** `system.padding.Atlas`, which is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.
