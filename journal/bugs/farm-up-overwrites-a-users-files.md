# `farm up` overwrote a user's files named `identity` and `copies`

**Status:** fixed. **Kind:** lost data. **Reproductions:** none in the shared set.

**How it showed.** Files of those names in `--dir` were replaced with no word.

**Found by.** An independent tester of the fixes to the farm. No release has it.

**Cause.** Two fixes had given the farm's folder new files with common names.

**Fix.** They are `.ferry-identity` and `.ferry-copies`.

**Test.** `system.local_farm.UpAndDown`.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.
