# A shot that is submitted again fails for the images that it has just brought back

**Status:** fixed. **Kind:** an acknowledged job is lost.

**How it showed.** Finished jobs had lost both images of their shots for good, and said to submit the same shot again. Of six such submits into a busy
queue, two were acknowledged and then failed at once, with the same advice.

**Cause.** The leader reviews one blob at a time, and tells each of its jobs the worst loss among all their blobs. When it found the first image again, the
second still had its verdict from before the upload, which was final.

**Fix.** A loss counts only while its blob is still missing.

**Test.** `coordinator.ShotStore.AJobThatBringsBackTwoLostImagesIsNeverToldOfALoss`.
