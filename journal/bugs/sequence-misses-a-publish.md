# Sequences and OpenCue jobs mixed two versions after a publish that left the times of files alone

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `clients/sequence_mixes_two_versions_after_a_new_tile`, `clients/sequence_mixes_two_versions_after_an_edit_that_keeps_size_and_time`, `clients/opencue_frames_mix_two_versions_after_a_publish`.

**How it showed.** A UDIM tile was added, a layer was rewritten with its old size and time, or a `latest` link was moved between two tasks of an OpenCue job. The early frames had one version and the late ones another, and all exited 0.

**Found by.** An independent tester of the clients and connectors.

**Cause.** One command compared only the size and the modification time of the files that it had read. It recorded the missing files and the sets of tiles, and never looked at them. Separate tasks shared nothing but the time of their launch.

**Fix.** `SourceVersion` compares all that each frame's reading found, and tasks share it in the file of `--versions`. [The design](../one-version.md) has the options.
The same mistake let a removed tile through, and the images of a shot's keys if all were replaced in mid-sequence.

**Test.** `system.one_version.*`, whose tests of a publish were seen to fail without the fix, and `base.SourceVersions.*`.
`system.sequence_clients.Scripts` now also publishes a file with an older time, and `system.studio_usd.Resolver.test_so_is_one_whose_frames_have_names_of_their_own` has a resolver publish every frame's own image.

**Cost.** See the design.

**Attempts to break it.** An independent tester made 16 kinds of publish between two tasks, of textures, skies, tiles, packages and payloads that moved, came or went. All were refused, and a `touch` and 16 tasks at once were not.
But an OpenCue job took a save that was made between its launch and its first frame, since the launcher had dropped `--saved-before`. It now gives both options. Tasks of several users could not all lock the file, which now has its folder's mode.
A simulation's later clip also stopped a sequence that did not need it, because the translator noted the absent clips of all times.
