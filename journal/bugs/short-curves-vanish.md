# Curves with too few points were dropped or shortened

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/short-curves-vanish`.

**How it showed.** A cubic curve of two or three points drew nothing, and a Bézier curve of six lost its end, with exit 0.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** The number of spans was rounded down.

**Fix.** A curve with points that shape no span is an error, unless `--leave-out-unreadable` is given. A curve of one point has no length, and is
passed over. A periodic Bézier curve with the points of an open one, as Pixar's own samples have, is drawn open, where its end was pulled to its
start.

**Test.** `test_it_is_an_error_unless_leaving_it_out_is_allowed` of `system.usd_omissions.WhatCannotBeRead`, which was seen to fail without the fix.

**Cost.** A groom with one such curve needs the option.

**Attempts to break it.** An independent review rendered the four samples of curves. None was refused, and only the periodic Bézier curves' file changed its outline.
