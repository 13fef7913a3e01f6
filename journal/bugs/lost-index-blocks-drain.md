# A drain never ended beside a scene whose index was lost

**Status:** fixed. **Kind:** hang. **Reproductions:** its test.

**How it showed.** In a simulation with damaged disks, a worker said for good that 5 blobs were still to be copied.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** The other blobs of such a scene are promised to stay, so the drain waits for them. But workers find a region's blobs in the index, and so none copied them.

**Fix.** Once a drain has waited for blobs for 3 s, the leader has them copied one by one, as it does a shot.

**Test.** `test_copies.LostIndex.test_it_holds_up_no_drain_and_the_drain_loses_none_of_its_blobs`, which was seen to fail without the fix.

**Cost.** These copies go at 128 a second at most. One that a usual repair also makes is collected later.

**Attempts to break it.** An independent review drained two of four workers at once beside such a scene, and meanwhile killed the leader and emptied the disk of a third. Both drains ended, and both workers' disks were then deleted.
No blob was lost: the next push sent only the index. But what the third disk had held stayed at one copy until that push, since only a drain has such a scene's blobs copied.
