# A hidden prim's reference to a prim that is gone is an error

**Status:** open. **Kind:** refusal of sound input. **Reproductions:** `public/hidden_dangling_reference_refused`.

**How it showed.** No `--allow` passes it, though a wholly missing file there is no error.

**Found by.** An independent reviewer of d44ac740 who tried public files and other renderers' bug reports.

**Cause.** From reading the code: `Stage._settle` spares a hidden prim only through `LostLayers.note`, which matches unopened layers alone.

**Fix.** None has been tried.

**Test.** `system.usd_mixed_features.SoundStages.test_a_hidden_prim_may_refer_to_one_that_is_gone`, which is marked as expected to fail.
