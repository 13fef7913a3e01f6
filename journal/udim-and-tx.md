# UDIM sets and .tx files

**Topic:** Importing and baking. **Question:** When is a UDIM tile chosen? **Answer:** At import, by cutting triangles at tile borders. **Key number:** 5% more triangles on a ball over 100 tiles

**Decision.** A triangle's UDIM tile is chosen at import, where triangles are cut at the tiles' borders.
**Date:** 2027-01-04. **Status:** in use.

**The problem.** A set is many images behind one name, and a material's binding names one image.

**Choosing the tile at each lookup** is what most renderers do. It was thought through and not built. A cut-out's
mask is resident beside every region that names it, so each region would have held all of a set's masks. The
index, the placing of textures near their users and the light table's mean brightness would each have had to learn
of sets, and every lookup would have had another branch.

**Choosing it at import** won (325b51d). Each triangle gets a material that names only its own tiles, and one that
lies over several is cut along their borders. No line of the bake, the kernel or the farm changed, and baking on the
farm, which came later, gave the same scene id for a set as a local bake at the first try.

| A ball over 100 tiles, two runs each | Triangles | CPU seconds to bake | Peak |
|---|---|---|---|
| One image | 998 K | 1.25, 1.45 | 56 MB |
| The set | 1.05 M | 1.41, 1.40 | 57 MB |

The risk is cracks. Both triangles along an edge interpolate from the same end, so they find the same point; a test
checks that every edge of a closed mesh is still matched. Of 16 million rays inside a closed ball cut over 100
tiles, none got out. Where a cut edge is also a seam of the uvs or of materials, the triangle across it is not cut
at the same place, and a gap as wide as a rounding error would open. A sliver of a triangle fills it. Meshes that are laid out for UDIM have no
triangle across a border, and are not cut.

**A .tx file's own levels are not used.** Pages have borders and checksums, and making them from the finest level
keeps one filter for all images. The price is memory: a tiled file is baked whole, like any other. One of
4,096 x 4,096 at 16 bits needs 176 MB.

**Colour space was a wrong guess.** A .tx was expected to name it. From OpenImageIO 2.4, one that was converted to
linear says so only in the command line in its Software tag. One made from a PNG with `-d float` keeps the sRGB
codes, and says so only in an Exif tag; as an EXR it does not say so at all. Both tags are read.
