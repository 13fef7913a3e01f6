# A copy of an image that was cut short on a disk had a sound submit refused for good

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `ferry_simulator --seed 92002574 --rivals`, at b4660598.

**How it showed.** A worker came back with a damaged disk, and an artist was told that "the image has 64 bytes, and the request says 304".

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** The fix for [wrong sizes](wrong-blob-size.md) believed the size of any copy, even one that the worker had not read since it
started.

**Fix.** If a holder and a request differ, the leader asks for the size of a copy that has been verified. Only that can refuse the
request. Otherwise the client tries again, until the scrub has dealt with the copy.

**Test.** `simulator.Stalls.ASubmitIsNotRefusedForTheSizeOfACopyThatWasCutShort`, which was seen to fail without the fix.

**Cost.** None. Such a submit waits for the scrub.

**Attempts to break it.** An independent review cut short or lengthened one copy or every copy of a sky, and then of a scene, on a real farm, with the workers stopped and with them running. Each of the twelve submits that followed
gave the right image in about a second. The disks were small, so the scrub was quick.
