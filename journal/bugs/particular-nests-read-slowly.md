# Some nests of native instances were read very slowly

**Status:** fixed. **Kind:** slowness. **Reproductions:** its tests.

**How it showed.** The limit on [instances that are read one by one](nests-read-copy-by-copy.md) is for each outermost instance, so a stage that stayed under it, with a collection's expression, could take hours.
Seven levels of nested sphere lights were refused only after 30 to 40 s. If `ferry` was killed meanwhile, its translator ran on until it next wrote.

**Fix.** A pattern of names is a small automaton, and its state at an instance's root decides all that it matches below. That state is now among the traits by which a prototype is known again
(`composition/path_patterns.py`). A prototype's lights are counted before they are placed. The kernel ends the translator, and each of its assistants, with its parent.

**Tests.** `system.usd_nests.CopiesThatMayDiffer` and `system.usd_sharing.Sharing`.

**What remains.** Copies that may really all differ are still read one by one, at about half a millisecond each: under a predicate, a skeleton outside them, or a reset of their transforms.
