# Tasks of one frame each overwrote one file

**Status:** fixed. **Kind:** lost work. **Reproductions:** `department/frame_tasks_overwrite_one_file`.

**How it showed.** A farm manager ran `ferry render --frames N -o f.%04d.exr` once for each frame. Every task exited 0, and replaced the file that
was named `f.%04d.exr`. So did `$F4` and `<F4>`, a single `#` with `--time`, any pattern given to `preview`, and the folder of `bake --time`.

**Found by.** A lighting department's trial of 98a71f27.

**Cause.** Only runs of `#` were patterns, and only `--frames` supplied a number. The check that two frames have different names needs two frames in one command.

**Fix.** `FramePattern` (`src/base/frame_pattern.h`) reads the forms of Nuke, Houdini, husk, RenderMan and RV. Every output goes through `numbered`, which takes the frame from
`--frames` or `--time`, and refuses a pattern that has no frame. A fractional frame keeps all its decimals even if the pattern asks for fewer, since rounding would give two frames one name.

A folder that exists as it is written used to keep its name always. A script that runs `mkdir -p` on the pattern's own folder makes just such a folder, so it is now numbered all the same if the file's name has no pattern.

**Test.** `tests/system/pictures/test_frame_patterns.py`, whose tests of patterns were seen to fail without the fix, and `tests/base/frame_pattern_test.cpp`.

**Cost.** A name such as `a%d.exr` can no longer be written as it stands. Common names with these marks, such as `take#2`, `icon@2x` and `my%20dog`, are still text.

**Attempts to break it.** An independent tester gave 37 names to `render` with whole, negative and fractional frames, and patterns to `submit`, `--stats`, `bake`, `wait`, `preview` and `refine`. Every listed form gave each frame its own file, or exited 2 for want of a frame. Names that are taken for text still give separate tasks one file, as any plain name does: `f_%dbeauty.exr`, `f@.exr`, `f$Fa.exr`, `$N`, `${FRAME}`, `{frame}`, and a folder named `#` that exists. `$N`, `${FRAME}` and `{frame}` are [now patterns](more-frame-patterns-are-text.md).
