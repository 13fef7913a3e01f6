# A pbrt scene's includes could be of two versions

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A folder of includes was swapped between two `Include`s. `bake` and `push` exited 0 with a scene of neither version.

**Found by.** An independent tester of the clients and connectors.

**Cause.** A text file was compared with its stamp only while it was open.

**Fix.** The import keeps each text file's first stamp, reads it by that every time, and compares them all at its end.

**Test.** `system.changing_includes.Includes`.

**Cost.** One more `open` and a table's entry for each text file. A save of one that has been read ends the import with exit 2.

**Attempts to break it.** An independent tester reports: Repeated, linked, gzipped, empty and 30,000 includes still render as before, though no swap in mid-read was tried.
