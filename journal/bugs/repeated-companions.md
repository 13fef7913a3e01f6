# An index that repeated a companion killed every worker

**Status:** fixed. **Kind:** crash. **Reproductions:** `security/repeated-companions`.

**How it showed.** An index of 8 MB, whose regions all shared one list of two million companions, took each worker past its cap
after every restart.

**Found by.** The independent review of 50a9a74 that covered security.

**Cause.** The index checked only that each region's range was within the list, and nodes copy each range.

**Fix.** The ranges must follow each other, and each must rise, as the baker writes them. So all the copies together are no longer
than the list.

**Test.** `scene.DamagedBlob.AnIndexWhoseRegionsShareOrRepeatCompanionsIsRefused`.

**Cost.** None.

**Attempts to break it.** An independent review reran the reproduction, which holds, and is refused for this reason. It
saw the test fail with the ranges unchecked.
