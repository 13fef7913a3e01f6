# The workers' copies of etcd's records were never moved or repaired

**Status:** fixed. **Kind:** lost data. **Reproductions:** its tests, and a tester's script.

**How it showed.** Three workers of six were given new disks, one at a time, each after a drain. etcd was then restored from an old member. A finished job was
said to have expired, and a name meant its older scene.

**Found by.** An independent tester of the operator's recipes, on the real programs.

**Cause.** Every change goes to the same three keepers, and nothing copied it again when one of them left or lost its disk.

**Fix.** When a worker with copies is drained, or a keeper that is new or has restarted is behind another worker, the leader reads all the copies, and
gives the keepers those that they lack. A drain waits for that. It gives up after three tries, so that it ends though a disk cannot be read.

**Test.** `simulator.Keepers`, whose two tests were seen to fail without the fix.

**Cost.** After the loss, restart or drain of a keeper, the leader may read up to 64 MB from each worker that has copies, a megabyte at a time, and hold the newest of each key meanwhile.

**Attempts to break it.** An independent tester reran the original script, which passed. The tester then drained, forgot and wiped all five workers of a farm in
turn, killed the leader during two of the drains, and restored an old etcd. Every job was still there, in both of two runs.
