# Importing nested native instances never ended under a rig or a collection

**Status:** fixed. **Kind:** hang. **Reproductions:** its tests.

**How it showed.** Seven levels of 36 native instances import in a second. They never did under a `SkelRoot`, with a collection that bound a material to something inside each level, with a collection's expression,
or with a prim that reset its transforms.

**Cause.** Ferry's search for rigs and USD's `Populate` both walked every copy. And a prototype that a collection reached into, or whose instance had a collection, was read again for each instance.

**Fix.** `Populate` enters instances only if something in one has joints or blend shapes. A collection's rules, relative to the instance, are now among the traits by which a prototype is known again.
What must still be read one by one is counted first, and refused past [a limit](../../docs/limits.md).

**Test.** `system.usd_nests.CopiesThatMayDiffer`.

**Cost.** Collections that reach inside at every level still take about 2.5 times as long for each further level: 4 CPU seconds for five levels of 36. A copy under another material's path counts as another prototype.
