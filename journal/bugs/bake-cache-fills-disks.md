# One artist could fill small disks for good through the cache of summaries

**Status:** fixed. **Kind:** security. **Reproductions:** its test.

**How it showed.** An artist stored summaries until disks with 48 MB to spare had none. Every push was then refused, an operator's too, and nothing ever freed the room.

**Found by.** An independent reviewer, in an attempt to break [another fix](artists-share-has-gaps.md).

**Cause.** A worker's caches of summaries and of receipts had fixed bounds of 256 MB each. They were in no share, knew nothing of the room that was promised to a push, and gave none back.

**Fix.** Each takes at most a sixteenth of what its disk can spare, counted in whole blocks, and a worker shrinks them every second as the disk fills. So they keep at most 1 MB each from anything that was accepted.

**Test.** `test_the_cache_of_summaries_takes_no_room_from_another_push` of `system.full_disks.Shares`, which was seen to fail without the fix, and
`worker.BakeServiceTest.TheCacheTakesLittleOfTheRoomAndGivesWayAsTheDiskFills`. The other tests of `Shares` had counted the cache as room, and asked for 4 MB more on its account. They again ask for a sixth
of the room to be truly free, as they first did.

**Cost.** On a disk with under 4 GB to spare the caches are smaller, so a second push may read or bake more again. A new push is judged by the free disk, and so does not get the caches' part of it.
Workers that share a volume each have caches of their own.

**Attempts to break it.** An independent review compared the tests of `Shares` with the older ones, and ran them. All but one are stricter, since the cache no longer counts as room. That one asks for 8 MB that are free, where it
asked for 12 MB with a cache of about 4. It made no new attack on the cache.
