# A push kept an asset that a newer file had come to hide

**Status:** fixed. **Kind:** wrong picture.

**How it showed.** A prim referenced `</it/inner>` of a layer in which `/it` referenced an asset by a searched name. When a file earlier on the search path came to hide that asset,
or a resolver gave a new version of it, a push still showed the old one. No release had this.

**Found by.** The author of the tests with a resolver.

**Cause.** A unit's [memo](../usd-memos.md) noted the searched names of the specs in each prim's own stack. The spec of `/it` is not in the stack of `/it/inner`.

**Fix.** For an arc to an inner prim, the memo also notes the names in each spec that introduced one of the prim's nodes.

**Test.** `system.studio_usd.SearchPath`, and `test_a_new_version_of_any_name_shows` of `system.studio_usd.Resolver`. Both were seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester published 39 random versions through a resolver, for a stage that refers to an inner prim of one asset, which refers to another. Each push had the id of a bake. The default search path was not tried again.
