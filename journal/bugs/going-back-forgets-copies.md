# A local farm that goes back to 289be607 and forward again forgets `--copies 3`

**Status:** fixed. **Kind:** lost data. **Reproductions:** `operator/going_back_forgets_copies`.

**How it showed.** It then has 2 copies, and says nothing. Two lost workers lost 13 regions.

**Found by.** An independent reviewer of d44ac740 who covered the operator's tools.

**Cause.** 289be607 rewrites farm.json without the key, and etcd does not remember it.

**Fix.** The number has a file of its own beside farm.json, which counts if that lacks it.

**Test.** `system.copied_farm.FarmFile`.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.

**Since this was written,** [no earlier release can lead a farm that a later one has led](../going-back.md), which replaces this fix and its test.
