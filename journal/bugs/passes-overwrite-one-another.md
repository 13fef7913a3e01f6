# Two passes wrote the same files if their products spelt the frame differently

**Status:** fixed. **Kind:** lost work. **Reproductions:** `public/passes_overwrite_one_another`.

**How it showed.** With the products `beauty.####.exr` and `beauty.$F4.exr`, the second pass replaced every frame of the first, with exit 0.

**Found by.** An independent tester who tried other renderers' bug reports.

**Cause.** `Passes::require_apart` compared the patterns.

**Fix.** It lists every file of every pass at every frame, with the deep files and those of `--stats`, and follows the links in their folders. So it also refuses `a.#.exr` beside `a.1#.exr` for the frames 1 and 11.

**Test.** `system.files_of_passes.Products`, which was seen to fail without the fix.

**Cost.** One name in memory for each file. A pass may not write `NAME.deep.exr` beside another's `NAME.exr`, even if that has no deep image.

**Attempts to break it.** An independent tester tried six more collisions with `render` and `submit`: padding that meets at frame 1000, a literal number, `..` through a link, an absolute path, a doubled slash and a deep file. All were refused, and an EXR beside a PNG was not.
