# `--stats` replaced a pipe, a device or the image

**Status:** fixed. **Kind:** lost data. **Reproductions:** `client/stats-replaces-special-file`.

**How it showed.** A named pipe became a plain file, and `-o X --stats X` left JSON in X. Both exited 0.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** A finished file was renamed over whatever had its name, and the two outputs were never compared.

**Fix.** `AtomicFile` refuses a pipe, a device and a link to a stream, for every output. Two outputs in one place are refused before anything is
rendered.

**Test.** `system.render.Errors.test_stats_replace_neither_a_pipe_nor_a_link_to_a_stream_nor_the_image`, which was seen to fail without the fix.

**Cost.** `--stats /dev/stdout` exits 2.

**Attempts to break it.** An independent review read the change and reran a reproduction, which held.
