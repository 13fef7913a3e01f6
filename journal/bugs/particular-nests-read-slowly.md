# Some nests of native instances are still read very slowly

**Status:** open. **Kind:** slowness.

The limit on [instances that are read one by one](nests-read-copy-by-copy.md) is for each outermost instance, so a stage that stays under it may still take hours. Five levels of 36 under a collection's expression should show that, and have not been tried.
Seven levels of nested sphere lights are refused only after 30 to 40 s. If `ferry` is killed meanwhile, its translator runs on until it next writes.
