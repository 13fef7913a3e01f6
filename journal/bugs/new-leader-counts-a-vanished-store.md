# A new leader counted a vanished store as a copy

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** The store was gone, and the leader was replaced. Until the new leader's first listing had failed, which takes 5 s if the store hangs, an image that no worker had was said to have two copies. The same belief decides whether crowded workers may drop an image.

**Found by.** An independent tester of [the count of copies](one-copy-is-called-two.md).

**Cause.** A store was out of reach only once calls to it had failed, and a new leader has made none.

**Fix.** The store is out of reach until it has answered one of this leader's listings. That is decided first in each tick, and so before the first answer to a client. An image that is recorded as stored is meanwhile "being counted", and is not called short of copies.

**Test.** `simulator.StoredFarm.ANewLeaderDoesNotCountAStoreThatItHasYetToSee`, which was seen to fail without the fix.

**Cost.** With a slow store, a new leader may begin repairs that its first answer makes needless.

**Attempts to break it.** An independent tester destroyed every real worker, and restarted both coordinators with the store renamed, emptied, replaced by a file, and replaced by another farm's. From its first answer on, `status` gave the image no copy, and the doctor exited 1.
