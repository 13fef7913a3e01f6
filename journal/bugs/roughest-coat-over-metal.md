# The roughest coat over metal was up to 1.36 times too bright

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** At a roughness of 1, a coat over a dark base [gave 0.52](coat-over-metal-too-bright.md) of a layer of Ferry's own rough glass. That was no loss of light: a white base
returns all of it, to within 1%. The layer was the wrong reference. Against photons that go from facet to facet, the coat gave 0.90 to 1.00 over diffuse bases of 0.1 and 0.8. But over metal
it gave up to 1.36.

**Found by.** An independent reviewer, in an attempt to break [another fix](coat-over-metal-too-bright.md).

**Cause.** The table of escapes, like the test's own walk, shared out the light that meets a second facet as the first facet had. Under a rough coat nearly all such light has been mirrored,
and stays in.

**Fix.** The table's photons now go from facet to facet. At an index of 1.5 and a roughness of 1, a metal of 0.5 or 0.8 is within 6%. One of 0.1 gives 0.83 to 0.98, since the coat's own
highlight still leaves second facets out. That is at most 0.02 of the light that falls on it, and a white base gets it back.

**Test.** `shading.CoatWalk.TheRoughestCoatOverADarkBaseIsClose` and `ARoughCoatDarkensASmoothMetal`, which were seen to fail without the fix. The second and
`ACoatOverMetalIsCloseForALowViewerAndAHighIndex` now use the walk from facet to facet, with their old cases and tolerances.

**Cost.** The pixels of coated metal have changed. The table takes about 90 ms at its first use, where it took 15.

**Attempts to break it.** An independent review checked the tests' new reference by reciprocity, in a program of its own. Diffuse light must get in through a boundary the square of the index
times as well as it gets out. The walk from facet to facet kept that to 0.8%. The old one was off by 15% at a roughness of 0.6, and by 40% at 1, so it was right to replace it.
The old table gives another kernel probe.
