# Karma's layers of reflection lack mirrors

**Status:** open. **Kind:** wrong answer. **Reproductions:** `public/karma_glossy_layer_lacks_mirrors`.

**How it showed.** A mirror is 1.00 in the beauty and 0.00 in `C<RG>.*L`. Karma has no S, and counts all such light as G.

**Found by.** An independent reviewer of d44ac740 who tried public files and other renderers' bug reports.

**Cause.** From reading the code: `_layer_of_expression` adapts S for Arnold and RenderMan, and not G for Karma.

**Fix.** None has been tried.

**Test.** `system.usd_mixed_features.OtherRenderers.test_karmas_glossy_paths_include_mirrors`, which is marked as expected to fail.
