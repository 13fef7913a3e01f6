# Moving smoke depended on its folder, and instances on their package's name

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `public/moving_smoke_depends_on_its_folder`.

**How it showed.** Two copies of the same files had two ids and other noise.

**Found by.** An independent tester with other people's files. The package was found while looking for the same mistake.

**Cause.** A volume's key left out the paths of `grids`, but not that of `velocity`. The name of a layer within a .usdz began with the package's.

**Fix.** The key leaves out the place of a grid wherever in the record it is. A layer is named by its own file.

**Test.** `usd_identity.SameFiles`.

**Cost.** Such scenes get a new id and other noise, once.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.
