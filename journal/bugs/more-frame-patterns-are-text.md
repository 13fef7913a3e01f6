# `$N`, `${FRAME}` and `{frame}` were text, so tasks overwrote one file

**Status:** fixed. **Kind:** lost work. **Reproductions:** its tests.

**How it showed.** Each task of a farm manager exited 0, and replaced the file that was named `f.${FRAME}.exr`.

**Found by.** An independent tester of [frame patterns](frame-tasks-overwrite-one-file.md).

**Cause.** `FramePattern` did not know these forms.

**Fix.** It reads them, with their padded forms such as `$N4` and `{frame:04d}`. Houdini's `$N` counts from 1 within a range, but a task of one frame would then always write 1, so here it is the frame's number.

**Test.** `base.FramePattern.FarmManagersAndScriptsFormsGiveItToo`, which was seen to fail without the fix.

**Cost.** A name with one of these forms can no longer be written as it stands.

**Attempts to break it.** An independent tester rendered two frames as separate tasks under 35 names. Every form that the manual lists gave each frame its own file. Python's other formats, such as `{frame:0>4}`, `{0:04d}` and `%(frame)04d`, and Deadline's `<STARTFRAME>`, were still text, so tasks that were given one unexpanded shared a file. They are now read too, as `base.FramePattern.SoDoPythonsOtherFormatsAndDeadlinesTag` shows.
