# A simulated worker of 512 KB had 1% more rays waiting than its budget

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `ferry_simulator --seed 91300554 --janitor`, at an earlier commit.

**How it showed.** In one seed of about 4,400, a worker had 9.09 KB of rays waiting against a budget of 8.96 KB.

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** The inbox is charged for what its bundles allocate, and that could grow unchecked in three ways. Rays were let in by their
bytes alone. A bundle that dropped a closed attempt's rays was built again with up to twice the room. And deferred rays, which take more
memory in the inbox, were released into it even when none was free.

**Fix.** Rays are let in by the memory that they will take, and a bundle's spare room comes out of what is free. Dropping rays never
makes a bundle grow. With no memory free, deferred rays are released only into an empty inbox.

**Test.** `worker.RayInbox.TakesNoMoreMemoryOnceSomeRaysAreDropped`, which was seen to fail without the fix, and
`RaysThatFitTakeNoMoreMemoryThanTheirRoom`, which uses the new calls. The release of deferred rays has no test of its own.

**Cost.** None.

**Attempts to break it.** An independent review read the change for deferred rays that could never be released, and found no such
case. 100 new seeds with workers of 512 KB passed.
