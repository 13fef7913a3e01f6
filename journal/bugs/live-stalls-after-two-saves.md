# `ferry live` kept the old picture if a sublayer was saved just after the root

**Status:** fixed. **Kind:** hang. **Reproductions:** none in the shared set.

**How it showed.** The page said "changed while it was being read" for good.

**Found by.** An independent tester of the clients.

**Cause.** Bad input was never tried again, and only the root file is watched.

**Fix.** Every failure is tried again, ever less often.

**Test.** `test_a_source_whose_second_file_is_saved_later_is_read_again`, in `system.changed_sources`.

**Cost.** A broken source is read again now and then.

**Attempts to break it.** An independent tester reports: A pbrt file whose include came later, and one that was broken and mended, were read again, but Save hides the source's error until the next try.
