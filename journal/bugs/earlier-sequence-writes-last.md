# An earlier sequence wrote last, if it had another number for the same file

**Status:** fixed. **Kind:** lost data. **Reproductions:** `core/earlier_sequence_overwrites_a_later_ones_file`, the same in `specs`, `operator/earlier_sequence_overwrites_a_later_one`, `design/earlier_sequence_writes_last` and `core/sequence_replaces_a_later_ones_file_with_its_deep_image`.

**How it showed.** Frame 10 was sent to `poster.exr`, and then frame 90. Both sequences were `done`, and the file had frame 10. `sq.1###.exr` and `sq.####.exr` did the same, as did a deep file and a later sequence that named it.

**Found by.** Four testers, each on their own.

**Cause.** The leader looked for the same frame number in the other sequence, and only then compared paths.

**Fix.** `OutputPaths` finds a path's frame in any pattern, without going through the frames. Each file also has its writer's rank, which covers the deep files that no pattern names.

**Test.** `system.last_writer.ByPaths`, and `OutputPaths.AgreeWithAListOfEveryPath`.

**Cost.** Paths that differ only in case wait for each other.
