# A push missed a nearer layer that an expression named

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `specs/push_misses_a_sublayer_named_by_an_expression`.

**How it showed.** An asset's sublayer was a variable expression, whose value was found on the search path. When the show published its own file of that name, a push kept the library's.

**Found by.** An independent tester, who compared Ferry with USD's specifications.

**Cause.** The key resolved the expression's own text, which never led to a file. Nothing checked that the names in a key were the ones that had led to the layers.

**Fix.** Each name is evaluated with the variables of its layer stack. Every layer that was read must be the answer to a name that is noted, or else the unit gets no memo (`composition/sources.py`).
The same audit found that no key had the files which a studio's MaterialX library includes from other folders. They are now in the key of every unit that is read after the library.

**Test.** `system.usd_stale_memos.BetweenPushes`, whose two cases were seen to fail without the fix.
