# Sequences and OpenCue jobs mixed two versions after a publish that left the times of files alone

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `clients/sequence_mixes_two_versions_after_a_new_tile`, `clients/sequence_mixes_two_versions_after_an_edit_that_keeps_size_and_time`, `clients/opencue_frames_mix_two_versions_after_a_publish`.

**How it showed.** A UDIM tile was added, a layer was rewritten with its old size and time, or a `latest` link was moved between two tasks of an OpenCue job. The early frames had one version and the late ones another, and all exited 0.

**Found by.** An independent tester of the clients and connectors.

**Cause.** One command compared only the size and the modification time of the files that it had read. It recorded the missing files and the sets of tiles, and never looked at them. Separate tasks shared nothing but the time of their launch.

**Fix.** `SourceVersion` compares all that each frame's reading found, and tasks share it in the file of `--versions`. [The design](../one-version.md) has the options.
The same mistake let a removed tile through, and the images of a shot's keys if all were replaced in mid-sequence.

**Test.** `system.one_version.*`, whose tests of a publish were seen to fail without the fix, and `base.SourceVersions.*`.
`system.sequence_clients.Scripts` used to demand that saving the same text stops an OpenCue job. It now demands that this does not, and that another file with an older time does.

**Cost.** See the design.

**Attempts to break it.** None yet by anyone but its author.
