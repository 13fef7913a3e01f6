# `submit --frames` refused a folder that had been baked again

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its tests.

**How it showed.** After `ferry push set` and a new bake into `set`, `ferry submit set --frames 1-2` exited 2, saying that `set` was also the name of another scene.
So did a file that had been pushed under its whole name, if it was submitted with any option.

**Found by.** An independent tester of the fixes, on the real programs.

**Cause.** [An earlier fix](variant-moves-name.md) made the options part of a source, and a sequence's frame is one of them, even for a folder.

**Fix.** A folder's source is its path alone. A file is not ambiguous if the name was pushed from it with no options.

**Test.** `test_a_name_follows_its_folder_through_sequences` and `test_a_file_that_was_pushed_under_its_whole_name_may_be_submitted_with_options` of
`system.scene_names.Names`, which were seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** None yet.
