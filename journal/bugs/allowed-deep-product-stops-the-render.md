# A deep product that was allowed stopped a render that used to work

**Status:** fixed. **Kind:** false refusal. **Reproductions:** `operator/allowed_deep_product_now_stops_the_render`.

**How it showed.** `--allow deep-images -o '<product>'` exited 2 unless the deep product was named `NAME.deep.exr`. So did a deep product with its own resolution, or with an option that Ferry lacks. The last release rendered them all.

**Found by.** An independent tester of the operator's tools.

**Cause.** That release left out every deep product under this one kind. Once they were read, they met the refusals of flat products, and a new rule for names that nothing could allow.

**Fix.** Whatever is wrong with a deep product is of the kind `deep-images`. If that is allowed, `<product>` is the flat product's name, and the deep file lies beside it.

**Test.** `test_usd_deep.DeepProducts.test_a_deep_product_that_is_allowed_never_stops_the_flat_one`.

**Cost.** None. If a stage's only product is deep, its frame still overrules the settings, which the changelog says.
