# `ferry live` could not save a shot whose folder had been deleted

**Status:** fixed. **Kind:** other broken promise. **Reproductions:** its test.

**How it showed.** The page said "Save writes it again", and Save failed.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Only the rescue of unsaved changes made the folder again.

**Fix.** Save and Save a copy do so too.

**Test.** `system.live_controls.Saving.test_so_is_one_whose_folder_was_deleted`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: Save and Save a copy both made the deleted folder again.
