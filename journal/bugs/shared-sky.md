# Skies that shared an image took a worker past its cap

**Status:** fixed. **Kind:** crash. **Reproductions:** `security/shared-sky`.

**How it showed.** A valid shot with 12 environment lights on one image of 17 MB killed each worker that loaded it, again and again.

**Found by.** The independent review of 50a9a74 that covered security.

**Cause.** Each light decoded the image for itself, and the farm counted it once.

**Fix.** The lights share the texels, and the farm counts each one's grid.

**Test.** `protocol.MemoryBudget.CountsAllThatSkiesOfOneImageTake`. The script was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review noticed that two tiny skies no longer fitted the fuzzers' workers, since each grid was charged the most
that one can take. The charge now goes by the images' size. The tests of `findings.Findings` failed without that.
