# The film needs no consensus; only its counts do

**Topic:** The control plane and faults. **Question:** How does each sample count exactly once? **Answer:** Two workers keep each tile's exact sums, and etcd has only its count. **Key number:** 530 MB of sums for a 4K frame stay out of etcd

**Decision.** Two workers keep each tile's exact sums, and etcd records only its sample count.
**Date:** 2027-01-04. **Status:** in use, with the changes below.

**Since this was written,** a new leader leaves tiles with their keepers ([busy-or-dead.md](busy-or-dead.md)), and a worker's
table of states now has a limit (`protocol/memory_budget.h`).

**Problem.** Every sample must count exactly once through any crash, and a preview's counts must be true
and never fall. A 4K film of exact sums is 530 MB, far too much for etcd.

**What was given.** A tile's state is (n, the sum of samples [0, n)), and two states with the same n are
equal. So the film is spread over the workers, and etcd holds only each tile's n.

**What was left to decide.** These were chosen by argument, not by measurement.

*What goes to the second keeper?* Either each unit's sums, for it to add; or the whole new state. They are
the same size, since both have a sum for each pixel. With units, a keeper that misses one is stuck until
it is repaired, and needs the rule "add only when n = a" as well. With states it only stores things under
their names, a missed one is made good by the next, and repair is the same operation as ordinary work.
States won.

*Where are the keepers recorded?* Nowhere. Each worker reports the states that it has, and a new leader
deals the tiles afresh. Moving a tile costs one state's transfer, and there is no record that could
disagree with the disks.

*One file a state?* The first pass of a 1080p frame makes 4,080 states at once, and each file costs two
syncs. Instead, whatever arrives during one sync goes into the next file together (`TileStore`).

*Sums on the wire and disk.* A sum is 16 bytes in memory. Stored, it is the span of its bytes that are not
zero, so alpha takes two bytes and a colour about six.

*Fixed steps.* Units are [0, 1), [1, 4), then doubling to 32 samples, for every tile. A tile that loses both
copies is traced again through the same counts, so it arrives at exactly the recorded one, and the count
need never fall.

*Names.* A state is named by its job's number and a hash of the scene, shot and kernel. A worker's disk
that outlives its farm's etcd can then never pass off an old job 1 as the new job 1.

**Left.** A worker's table of states is in memory, about 110 bytes each, and is not counted in its budget.
It matters only when a very small farm keeps very many large frames.
