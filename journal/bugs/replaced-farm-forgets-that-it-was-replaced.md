# A replaced farm took orders again after an election

**Status:** fixed. **Kind:** lost job. **Reproductions:** `core/replaced_farm_forgets_that_it_was_replaced`, a tester's script.

**How it showed.** A farm had seen the claim of a restore on other machines, and had refused a submit for it. The operator then took the store's share from the old machines.
After the next election the old farm acknowledged submits again, and those jobs could never become `done`.

**Found by.** A tester who was asked to check [the argument](../replacing-a-farm.md#what-cannot-be-had) that a farm that is cut off cannot know that it was replaced (K10). That argument is sound, but only for a farm that has never read the claim.

**Cause.** The rival's claim was only in the leader's memory.

**Fix.** It is recorded in etcd as `replaced-by`, and erased by the first listing that shows no later claim. A restore onto that farm erases it too.

**Test.** `simulator.Restore.AFarmThatKnowsItIsReplacedStillDoesAfterAnElectionWithoutItsStore`, which was seen to fail without the fix.

**Cost.** If a restore is given up while the old farm cannot list its store, the old farm refuses orders until it can, also across an election.

**Attempts to break it.** The tester's script holds.
