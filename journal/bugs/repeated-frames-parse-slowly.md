# A list of frames with many repeated ranges was read slowly

**Status:** fixed. **Kind:** slowness. **Reproductions:** `--frames` with `1-100000` repeated 5,000 times.

**How it showed.** It had used 25 s of CPU time, and said nothing.

**Found by.** An independent reviewer of d44ac740 who covered load and size.

**Cause.** Each frame of each range was looked up in a tree.

**Fix.** A bit for each frame says whether it is listed. That list takes 0.8 s, and a command line has room for under three times as much.

**Test.** `cli.FramesOption.FramesThatAreListedAgainCountOnceAndComeInOrder` checks the result. It would pass without the fix, since only the time differs.

**Cost.** 2.5 MB while the list is read.

**Attempts to break it.** None yet by anyone but its author.
