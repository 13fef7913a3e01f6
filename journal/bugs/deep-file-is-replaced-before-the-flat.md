# A command that stops between a frame's two files leaves a new deep image beside an old flat one

**Status:** open. **Kind:** wrong picture. **Reproductions:** `clients/stopped_denoise_leaves_a_new_deep_file_beside_the_old_flat`.

**How it showed.** `ferry render --denoise` at 1600 x 800 replaced the deep file 7 s before the flat one. Ctrl-C in between left files of two renders. A full disk did the same to `render` and `preview`. The command does not exit 0.

**Found by.** An independent tester of the clients, and one of the operator's tools.

**Cause.** `render`, `wait` and `preview` each commit the deep file, and only then denoise, convert and write the flat one.

**Fix.** None has been tried. Both drafts should be whole before either is renamed, which leaves only the moment between two renames.

**Test.** `test_a_render_that_is_stopped_once_it_has_replaced_the_deep_file_has_replaced_both` of `system.deep.OneMachine`, which is marked as expected to fail.

**Cost.** None.
