# `ferry live` lost the page's changes if it could not print a warning

**Status:** fixed. **Kind:** lost data. **Reproductions:** its tests.

**How it showed.** The terminal of a session was closed, and the page went on working. At the next save with a typo the command exited 1, and rescued no unsaved change.
`ferry submit --frames 1-3 2>/dev/full` likewise ended after its first job was placed.

**Found by.** An independent tester of the clients, on the real programs.

**Cause.** Printing threw an exception if standard error could not be written. And only a signal, not an exception, led to the rescue.

**Fix.** Every command's notes go through `print_note`, which drops what cannot be written. `ferry live` rescues the changes on every way out, and no error in
reading a save ends it. A standard stream that is closed at the start is opened on `/dev/null`, so that no file or socket takes its place.

**Test.** `system.live.Ending.test_a_warning_that_cannot_be_printed_loses_no_change` and `system.program.Usage.test_notes_that_cannot_be_written_stop_nothing`, which were seen to fail
without the fix. No test makes another exception end a session.

**Cost.** A command goes on after the reader of its standard error has gone.

**Attempts to break it.** An independent tester closed the session's pseudo-terminal, saved a typo, and put a folder in the file's place. The session lived, and rescued
the page's change at SIGTERM, as another did at SIGHUP.
