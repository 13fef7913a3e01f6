# A studio's type that falls back to a USD shape was refused

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** With `fallbackPrimTypes` naming `Cube` for `Crate`, the stage exited 2, and the message was only `'Crate'`.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** The shape was chosen by the type that stands in, and then read by the prim's own.

**Fix.** Both go by the type that stands in.

**Test.** `system.usd_omissions.WhatCannotBeRead.test_a_studios_own_type_may_fall_back_to_a_shape`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review let a type fall back to each of the eight shapes, after a type that is unknown. Each stage baked to the id of the shape itself.
