# Two classes were both named `RollCall`

**Status:** fixed. **Kind:** undefined behaviour. **Reproductions:** `tools/lint.py names`, on the tree of 0452dc73.

**How it showed.** With AddressSanitizer's flags, both classes emitted one weak destructor, so the linker gave one class the other's. No run is known to have called it.

**Found by.** An independent reviewer of 0452dc73.

**Cause.** The leader's search of the store and a home's roll call had one name in one namespace. No unit sees both, so no compiler complains. `Spread` had been the same.

**Fix.** The leader's class is `StoreSearch`. The lint's check `names` refuses any two types of one name in one namespace, in the tests too.

**Test.** `system.lint.Lint.test_names`. The check reports exactly that pair at 0452dc73.

**Cost.** None.

**Attempts to break it.** None.
