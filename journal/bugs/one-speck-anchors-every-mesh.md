# One minute mesh made a prototype of every other

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its tests.

**How it showed.** A city of 6 km with 150,000 props and one box of 0.02 mm was refused with `--memory 128MB`, though it had baked in 64 MB before there were [wide scenes](../wide-scenes.md).
With a box of 0.1 mm in a house of 300 parts, given in centimetres, 5,000 instances of that house became 1.4 million, and 0.7 MB became 182 MB.

**Found by.** An independent tester of [that fix](two-far-places-lose-detail.md), on the real program.

**Cause.** All meshes shared one grid, which was as fine as the least tolerant of them needed. So no two of the others shared an anchor.

**Fix.** The 16,384 least tolerant meshes are listed (`FineMeshes`), and each has a grid that suits it. The others keep the coarse grid, which in a prototype is at least 8,192 if they tolerate that.
The city now has 625 instances, and the houses 15,000.

**Test.** `system.wide_scenes.Specks`, whose two tests were seen to fail without the fix. `test_a_speck_among_thousands_of_places` shows that the speck keeps its triangles.

**Cost.** The list takes up to 3 MB while a scene is baked, and a push's summaries have one more section. A scene with more minute meshes than the list holds still gets the fine grid throughout, and may need more `--memory`.

**Attempts to break it.** Only by the tester who made it.
