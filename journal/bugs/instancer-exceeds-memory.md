# A large point instancer took twice `--memory`

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `import/instancer-exceeds-memory`.

**How it showed.** 2.5 million copies, in 40 MB of arrays, took 830 MB of an allowed 400. Half a million instanced lights took 900 MB before they were
refused.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** A matrix of doubles was made for every copy at once, and then copied.

**Fix.** Instancers and points make their matrices in batches, as they are written. USD still computes them, from a small instancer that holds one
batch. Lights are counted against `--memory` before they are made.

**Test.** `test_an_instancer_whose_arrays_are_a_tenth_of_the_memory` of `system.usd_studio.LargerThanMemory`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review compared the old and the new program on 36 random animated instancers, each at seven times. 35 gave equal
images. In the other the old one had ignored `orientationsf`, whose first sample was empty. USD's warnings named the batch's instancer, and now name the real one.
