# The copies of tiles that a repair leaves behind stay until their job expires

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test, and a tester's script.

**How it showed.** Three workers had 83 MB of finished images. Two were each down for 15 s, one after the other. The images then took 125 MB, until they expired. Nothing is lost, but new jobs are refused sooner.

**Found by.** Independent testers of the core and of operations, on real farms.

**Cause.** Only blobs have a rule for surplus copies. A worker deletes a tile's state only once a later one is recorded.

**Fix.** The plan has a spare copy deleted ([last-copies](../last-copies.md)). That was first thought to need offers and witnesses, as blobs have.

**Test.** `simulator.OldImages.LoseTheirThirdCopiesOnceTheWorkerIsBack`.

**Cost.** Two bytes of the leader's memory for each tile of an image that has been repaired.
