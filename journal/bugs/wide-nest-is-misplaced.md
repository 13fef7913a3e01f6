# A nest that was both wide and large was misplaced

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `known/wide_nest_is_misplaced`.

**How it showed.** Leaves that lay 4,000,000 units from a mesh of their tile were drawn beside their places: alpha was off by 0.05 on average.

**Found by.** It was [left by an earlier fix](far-nest-is-misplaced.md), and an independent tester reproduced it.

**Cause.** An instance turns its nest in floats. A wide nest was kept all the same if it saved a million instances.

**Fix.** The instances of a wide prototype are gathered into cells, each of which can be a nest about its own midst. The wide level then lists only those, and is multiplied out. If that would still add over 16 million instances, it is refused as `geometry`.

**Test.** `system.usd_organisation.WideNests`.

**Cost.** A wide prototype's lists are read twice more, and each of its copies is an instance for each cell.

**Attempts to break it.** None yet by anyone but its author.
