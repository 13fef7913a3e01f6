# A second `remove NAME --images` took the image of another artist's file

**Status:** fixed. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** One artist pushed kitchen.pbrt, and another submitted a copy of it. `ferry remove kitchen`, followed by `ferry remove kitchen --images`, took the other's image. So did one removal, if both had only submitted.

**Found by.** An independent tester of the clients and connectors.

**Cause.** [The earlier fix](remove-takes-a-files-image.md) spared a file's job only while the name existed, and had been pushed.

**Fix.** A file's job is taken only if the name stands for that file: the one that was pushed under it, or else the only one that was submitted.

**Test.** `system.scene_names.TwoNames.test_nor_does_a_second_removal_or_one_of_a_name_that_two_files_have_given`.

**Cost.** Once a name is gone, or if one file was submitted with several options, those images go only by the scene's id. The removal's message gives that command.

**Attempts to break it.** An independent tester reports: Removals with --images of pushed, submitted, removed and sequence names; they took no image that they should spare, and named the command for the rest.
