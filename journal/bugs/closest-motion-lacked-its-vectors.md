# `--aovs closest_motion` gave no vectors for an animated file

**Status:** fixed. **Kind:** wrong picture. **Reproductions:** its test.

**How it showed.** A sharp frame of an animated stage had a `motion` layer of zeros. A shot file that asked for the same layer was right. No release had this.

**Found by.** The layer's author, in a search for other readers of the flag.

**Cause.** The option told the importer to follow the motion only if the mean was asked for.

**Fix.** It asks `Aovs::has_motion`, as the kernel does.

**Test.** `system.usd_variables.Filters.test_a_sharp_frame_has_closest_vectors_however_they_are_asked_for`.

**Attempts to break it.** A tester who had not written the fix met this bug independently, before the fix was merged, and saw `--aovs closest_motion` give vectors afterward. A sharp bake still gave zeros, for either layer, which is [an older bug](sharp-bake-gives-no-vectors.md).
