# `bundle.sh` deleted the old bundle and the new one if the folder's name ended in a slash

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `tools/bundle.sh build dist/`.

**How it showed.** It exited 1, and `dist` was gone. `./run bundle` gives no slash.

**Found by.** A tester of the operator's tools.

**Cause.** The draft's name is the folder's with a suffix, which put the draft inside the folder that it was to replace.

**Fix.** The name is normalised first.

**Test.** `system.bundle.Bundle` now gives the slash, and was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** None.
