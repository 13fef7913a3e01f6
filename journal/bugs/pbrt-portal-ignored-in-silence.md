# pbrt's portal was ignored with no warning

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A sky with a small `portal` lit an open scene from all sides, and nothing was said.

**Found by.** An independent tester of the importers and the picture.

**Cause.** The importer took a portal for a mere guide to sampling. In pbrt no light comes from beside it.

**Fix.** It gets the warning that [importing.md](../../docs/importing.md) promises for every parameter that is ignored. It is not refused, since a portal that covers a room's
only opening, as it is meant to, leaves the picture the same.

**Test.** `import.PbrtShot.APortalIsWarnedOf`.

**Cost.** None.

**Attempts to break it.** None yet.
