# A soft cut-out was denser along the edges of its triangles

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** With no pixel filter, a veil of alpha 0.5 had an alpha of 0.75 in each pixel whose ray ran through an edge between two of its triangles. An
orthographic view of a square has such pixels all along the diagonal.

**Found by.** An independent reviewer, in an attempt to break [another fix](soft-cut-outs-never-converge.md).

**Cause.** Both triangles pass the watertight edge test, and each drew its own chance to stop the ray.

**Fix.** Where a cut-out is neither clear nor opaque, only the triangle that owns the ray is tested (`owns_ray` in `geometry/triangle.h`). That is the same edge test made
exact, for a ray that is moved aside by a vanishing step, so it also settles corners. Hard cut-outs are as watertight as they were. Two instances that only
touch share no edge, and a ray along their seam may meet both or neither.

**Test.** `test_light_limits.Extremes.test_a_soft_cut_out_is_no_denser_along_its_edges_and_at_its_corners`, which was seen to fail without the fix. The brute-force
search of `tests/render` states the same rule in its own words, and the tests that use it still require equal hits.

**Cost.** The kernel probe has changed. The harbor has no soft cut-outs, and keeps its pixels.

**Attempts to break it.** An independent review aimed unfiltered rays at the edges and corners of a veil's grid: plain, turned, tilted, instanced and mirrored, doubled, and as a ball, with
both cameras, and with and without the merged tree. No pixel's alpha was further from the truth than its noise. The brute-force search is as strict as it was: it lost no check, and its new
rule touches only soft cut-outs.
