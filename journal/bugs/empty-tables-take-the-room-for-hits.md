# Empty tables took all of a small worker's room for hits

**Status:** fixed. **Kind:** slowness.

**How it showed.** `Simulation.RelightsCutInstancesExactly` saw no ray reused, after unrelated changes to replicas and batches.

**Cause.** A view's table had 64 shards, and took 10 KB before it held anything. Those workers have at most 46 KB of room, for three or four views.

**Fix.** A table has a shard for each 256 KB of the worker's memory for scenes, from 2 to 64. Workers of real sizes are as before. The test is unchanged.

**Left.** A worker of under about 500 MB a thread has no room for hits at all while served regions and replicas fill its memory.
