# Workers that shared a volume refused an artist's large texture

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** Sixteen workers shared a volume with 236 MB to spare. An artist's scene of 31 MB, nearly all of it one texture, was refused for good.
It had been accepted before [the fix of the artists' shares](artists-share-has-gaps.md).

**Found by.** An independent reviewer, in an attempt to break [another fix](artists-share-has-gaps.md).

**Cause.** Each worker counts only its own files, so those on one volume each allowed an equal part of the artist's share. But a texture is baked on one worker.
Each also gave the allowance of 16 MB, so many workers together gave more than the share.

**Fix.** Heartbeats say what each artist is charged for, and the leader tells a worker what the others on its volume have. It holds the sum to the whole share.

**Test.** `test_full_disks.SharedVolume`, which was seen to fail without the fix, and `store.ArtistChargesTest.WhatIsOnOtherWorkersOfTheVolumeCountsToo`.

**Cost.** New fields in heartbeats and calls. On a shared volume an artist can pass the share by what the workers write before their next heartbeats, or bake from orders that they already have.

**Attempts to break it.** An independent review had an artist upload to all eight workers of one volume at once, until each refused. That left 51 of 160 MB, which is the third that is meant.
Filling [the cache of summaries](bake-cache-fills-disks.md) on each as well left 35 MB.
