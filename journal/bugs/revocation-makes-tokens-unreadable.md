# A token that root had revoked went on working

**Status:** fixed. **Kind:** security. **Reproductions:** its test.

**How it showed.** Under a umask of 027, `sudo ferry token revoke ann` succeeded. Ann could still push and fetch, and the doctor found nothing wrong.

**Found by.** An independent tester of the operator's tools, on the real programs.

**Cause.** The new file of tokens was root's, so the coordinators could not read it, and kept the tokens that they had last read. A renewed certificate and its key
changed hands in the same way.

**Fix.** These files keep their owner, group and mode, and the command fails if the farm's user might otherwise be shut out. The doctor names a coordinator that cannot
read its tokens.

**Test.** `system.security.Refusals.test_files_that_root_replaces_stay_readable_by_the_farms_user`, which was seen to fail without the fix.

**Cost.** A file that not everybody may read can be replaced only by its owner or by root.

**Attempts to break it.** An independent tester reran the original script, which passed, and read the change. No other case was tried.
