# A publish beside an asset can fail the reading of a stage

**Status:** open. **Kind:** false refusal. **Reproductions:** `fixes2/publish_beside_an_asset_fails_a_bake`.

**How it showed.** While a stage was read, `cp -a` put a new version beside the one in use, and another asset was published in the folder above. The bake exited 2 with "changed while it was being read". 0.3.0 does so too.

**Found by.** An independent tester of [the memos' keys](../memos-of-what-was-read.md).

**Cause.** USD opens a layer before the translator first looks at its folders. A folder whose times were set, and whose parent was then written to, looks the same as one that was renamed into place (`composition/stamps.py`).

**Fix.** None yet. Going on would let a real rename mix two versions in one scene. Looking at a payload's folders before it is loaded would tell most such cases apart. Meanwhile, run the command again.

**Test.** `system.usd_identity.ChangingFiles`, marked as expected to fail.
