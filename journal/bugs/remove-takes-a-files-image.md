# `remove NAME --images` took the image of a file of that name

**Status:** fixed. **Kind:** lost data. **Reproductions:** none in the shared set.

**How it showed.** One artist pushed kitchen.pbrt, and another submitted a copy of it. The first one's removal took the other's image.

**Found by.** An independent tester of the operator's tools.

**Cause.** A file's job has the file's stem as its scene's name.

**Fix.** If the name was given by `ferry push`, a job of a file counts as of that name only if it is the same file. A name that only submits have given still takes the jobs of every file of that stem and content.

**Test.** `test_nor_that_of_a_file_of_the_same_name`, in `system.scene_names`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: A second removal of the name, or one of a name that two files' submits had given, still took the other file's image (remove-again-takes-a-files-image).
