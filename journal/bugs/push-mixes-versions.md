# A push mixed two versions of a USD payload

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/push_mixes_versions_of_a_payload`.

**How it showed.** An asset was saved during a push, which exited 0 with the id of neither version.

**Found by.** An independent tester of the clients.

**Cause.** USD opens its layers by itself, in each process at its own time, and nothing stamped them. pbrt's text files had no stamp either.

**Fix.** After reading, each process requires that no layer, package or MaterialX file, nor any link on the way to one, has changed since the translator began (`composition/stamps.py`). A stamp that is taken after the first reading would miss a save just between the two, so this goes by the time of the last status change. If a file server's clock is wrong, a save within that error may be missed, or one just before the start be refused. `InputStream` stamps any file that comes with no stamp.

**Test.** `usd_identity.ChangingFiles`, and `ChangedFile.AStreamWithNoStampStillSeesASave`.

**Cost.** A `stat` for each loaded layer at each stretch of the walk. A layer that only gains a hard link or another mode during the reading is refused too, as an image is, and the command must be run again.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.
