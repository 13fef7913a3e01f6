# The final of `ferry live` was of the scene that a name had meant before

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A session was opened on a farm's name or a baked folder, and that was pushed or baked again. Send final rendered the older scene, where `ferry submit` took the new one. After `ferry remove --unused` it was refused for good.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Only a source file was looked at again for a final.

**Fix.** Every scene is found again for a final, and the session goes on with what is found.

**Test.** `system.changed_sources.ChangedSources.test_a_final_is_of_the_scene_that_a_name_or_a_folder_has_come_to_mean`.

**Cost.** A final reads the scene's index again. While the farm is away, it holds up the session for `--patience`, as that of a source file does.

**Attempts to break it.** An independent tester reports: Finals were sent after a name was pushed again without a needed material, pushed back, removed or shadowed by a folder, and after a baked folder was moved; each was sent or clearly refused, and the session recovered.
