# Two passes wrote the same files if their products spelt the frame differently

**Status:** fixed. **Kind:** lost work. **Reproductions:** `public/passes_overwrite_one_another`.

**How it showed.** With the products `beauty.####.exr` and `beauty.$F4.exr`, the second pass replaced every frame of the first, with exit 0.

**Found by.** An independent tester who tried other renderers' bug reports.

**Cause.** `Passes::require_apart` compared the patterns.

**Fix.** It lists every file of every pass at every frame, with the deep files and those of `--stats`, and follows the links in their folders. So it also refuses `a.#.exr` beside `a.1#.exr` for the frames 1 and 11.

**Test.** `system.files_of_passes.Products`, which was seen to fail without the fix.

**Cost.** One name in memory for each file. A pass may not write `NAME.deep.exr` beside another's `NAME.exr`, even if that has no deep image.

**Attempts to break it.** None yet by anyone but its author.
