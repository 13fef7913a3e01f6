# The bake cache gave an old version's scene to a new one

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `operator/bake-cache-outlives-upgrade`.

**How it showed.** After an upgrade that changed the format of skies, `generate` gave the old version's scene, however
often it was run.

**Found by.** The independent review of 50a9a74 that covered the operator's tools.

**Cause.** Receipts were keyed by the probe, which saw neither every format nor every path of the baker.

**Fix.** Receipts are keyed by the program's build id as well. Every format's tag is in `base/formats.h`, and the probe
hashes them all.

**Test.** `system.upgrade.LaterVersion` (`test_another_build_does_not_take_this_ones_receipts`) and
`system.upgrade.Versions`, which were seen to fail without the fix.

**Cost.** After any new build, the first push of a source bakes it all again.

**Attempts to break it.** An independent review reran the reproduction, which holds. It tried nothing more.
