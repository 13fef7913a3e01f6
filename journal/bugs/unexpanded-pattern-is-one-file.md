# Tasks whose output had a pattern that Ferry does not read all wrote one file

**Status:** fixed. **Kind:** lost work. **Reproductions:** `clients/k12_tasks_with_an_unread_frame_pattern_overwrite_one_file`.

**How it showed.** Tasks of one frame each were given `f_%dbeauty.exr`. Each exited 0, and replaced the file of the one before.

**Found by.** An independent tester of [the last fix of this kind](more-frame-patterns-are-text.md).

**Cause.** Two fixes had each taught Ferry more patterns, and whatever was left counted as text. No such list is ever complete.

**Fix.** A command that has a frame refuses a name with no pattern if it has anything like a variable, a format, a tag or a wildcard (`unexpanded_mark_in`). A folder's name is refused only if its mark speaks of a frame.
OpenCue's launcher, which knows that it has many frames, also refuses ordinary names such as `take#2.exr`.

**Test.** `system.frame_patterns.FramePatterns.test_a_mark_that_ferry_does_not_expand_is_refused_before_any_work`, which was seen to fail without the fix, and `base.FramePattern.OtherProgramsMarksAreToldFromOrdinaryNames`.

**Cost.** A single frame can no longer be written to a name such as `a{b}.exr`. A mark that is a plain word, as in `f.FRAME.exr`, cannot be told from a name, and `shot10%dbeauty` is taken for a share, as `50%denoised` is.

**Attempts to break it.** Of about 55 names that an independent tester tried, rare marks such as `%04ld`, `[F]` and `sh010%(f)04d` were still written as text, and `café#2.exr`, `镜头@2x.exr` and a folder `@caramel` were falsely refused. All are mended, and in the tests.
