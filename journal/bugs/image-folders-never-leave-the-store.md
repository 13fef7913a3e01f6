# Each job leaves an empty folder in a folder store for good

**Status:** open. **Kind:** other broken promise. **Reproductions:** `operator/image_folders_never_leave_the_store`.

**How it showed.** Twenty jobs were removed. Their files went, and their twenty folders stayed, which every listing then opens.

**Found by.** An independent reviewer of d44ac740 who covered the operator's tools.

**Cause.** From reading the code: `FolderObjects::remove` deletes only files.

**Fix.** None has been tried.

**Test.** `system.leftovers.InAFolder.test_a_removed_image_leaves_no_folder`, which is marked as expected to fail.
