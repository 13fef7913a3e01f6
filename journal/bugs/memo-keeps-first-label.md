# A memo kept the name that an image's first user gave it

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `tests/system/usd/test_usd_memos.py`.

**How it showed.** Two layers of a stage named one image, and an edit hid the prim that used it first. The next push gave another scene than a bake of the stage,
with 349 other pixels where two surfaces were coplanar, or failed with "changed while it was being read".

**Found by.** An independent tester's random edits, on the day that [memos](../usd-memos.md) were merged. No release had the bug.

**Cause.** A file is named by the label of its first claim. A unit's findings had only that label, and not the one with which the unit itself had asked. So a memo that was now the first to use
the file claimed the name of a prim that was gone, and `Names.adopt` found no disagreement.

**Fix.** A claim is the thing with the label that was asked for, and the name that it got is kept beside that. `Names.adopt` asks as the unit would.

**Test.** `system.usd_memos.Labels`, which was seen to fail without the fix. The stage of the random edits has the case too.

**Attempts to break it.** An independent tester made 23 pushes, each after three blind edits, with a new seed and a bias toward hiding first users. No name was stale. One push lost a place of a refusal, which is [another bug](borrowed-material-loses-its-refusal.md).
