# Submits whose images never came swelled the leader without bound

**Status:** fixed. **Kind:** security. **Reproductions:** `coordinator/unfinished_submits_swell_leader`.

**How it showed.** Requests that each named 700 new images took the leader from 51 to 495 MB in two minutes.

**Found by.** An independent tester of the coordinators.

**Cause.** Each was held for five minutes, with a timer of its own, and remembered for a day after that. Nothing counted either.

**Fix.** `AwaitedUploads` holds 65,536 blobs at most, and drops the oldest of the artist who has most. `BlobHolds` remembers as many released ones. One that it forgets is a stray, which is kept for longer, so nothing is deleted early.

**Test.** `AwaitedUploadsTest`, and `BlobGcTest.OnlyTheLatestReleasedShotsAreRemembered`.

**Cost.** None that can be measured.

**Attempts to break it.** An independent tester reports: 755 submits by three artists, each of 500 images that never came, took the leader from 84 to 104 MB, where it stayed, and a real submit then worked.
