# A sequence lost its `shutter` with its file, and long lists took quadratic time

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/moved_shot_loses_its_shutter`, `stress/long_shot_lists_take_quadratic_time`.

**How it showed.** After the shot file was renamed, later frames were sharp. A shot of 200,000 lights took over 25 s to read. A pipe was read as empty.

**Found by.** Independent testers of the clients and of limits.

**Cause.** `ShotOptions::outline` looked for the file at each call, and parsed it with the library's callback, which scans a list after each of its objects.

**Fix.** `ShotText` is read and outlined once, by Ferry's own builder.

**Test.** `cli.ShotOptions.AFileThatGoesInMidSequenceKeepsItsShutter` and `AVeryLongListIsReadInOnePass`.

**Cost.** None.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.
