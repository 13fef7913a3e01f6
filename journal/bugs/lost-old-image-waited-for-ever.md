# An old image that had lost a tile was waited for for ever

**Status:** fixed. **Kind:** hang. **Reproductions:** `operator/lost-old-image-waited-for-ever`.

**How it showed.** `ferry wait` never ended, `preview` said that the tiles were being traced again, and the doctor
passed.

**Found by.** The independent review of 50a9a74 that covered the operator's tools.

**Cause.** `Job::obstacle` took another kernel for something that would pass.

**Fix.** Once every known worker is up and has reported, the job says that its image cannot be fetched. `wait` and
`preview` exit 1, the gateway refuses the lost tiles for good, and the doctor warns. While a worker is down, they wait
for it, and say so.

**Test.** `system.upgrade.LaterVersion` (`test_nobody_waits_for_an_old_image_that_has_lost_tiles`), which never ended without the fix.

**Cost.** None.

**Attempts to break it.** An independent review reran the reproduction, which holds. It tried nothing more.
