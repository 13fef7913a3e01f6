# A viewer could not fetch a Cryptomatte that was too wide for a band

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** With a viewer's token, `ferry wait` on a frame of 12,288 pixels with many layers exited with 2, and advised `ferry wait`.

**Found by.** An independent reviewer, in an attempt to break [another fix](cryptomatte-loses-its-names.md).

**Cause.** A viewer may read no blob, so it [takes the objects' names from the first band](cryptomatte-loses-its-names.md). A gateway refuses a band of over 42 MB.

**Fix.** A request for a band may give `most_tiles`, and the client asks for one. If an older farm refuses that, it asks for the whole band.

**Test.** `test_security.Tokens.test_a_viewer_fetches_a_cryptomatte_that_is_too_wide_for_a_band`, which was seen to fail without the fix.

**Cost.** A new, optional parameter in the API.

**Attempts to break it.** An independent review fetched frames of up to 32,768 pixels with every layer and 16 groups, with a crop, an overscan and half floats, by `wait` and by `preview`.
A viewer's file had the pixels and the attributes of an operator's, also while the job was paused, after the scene was removed, and after the leader and a worker were killed.
Values of `most_tiles` from -1 to 2^32 were served or refused with 400. An older farm was not tried.
