# A solo showed all the lights of a shot with over 16 groups

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/live-solo-shows-all`.

**How it showed.** With 17 groups a solo was accepted, and the picture stayed that of all the lights.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** A solo only mixed the picture's layers, and such a shot has none.

**Fix.** Without layers, a solo renders the shot with the other groups' gains at zero.

**Test.** `system.live.Files.test_a_solo_among_too_many_groups_for_layers_is_rendered`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review read the change and reran a reproduction, which held.
