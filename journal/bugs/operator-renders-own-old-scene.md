# An operator who had been an artist was given an older scene

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** Ann pushed `harbor` with an artist's token, and then a new version with an operator's. With that token, `ferry submit harbor` rendered the old one, and
`ferry remove harbor` removed nothing.

**Found by.** An independent tester of the operator's tools, on the real programs.

**Cause.** An operator's names are written as they are given, but were read as short for the caller's own if there was such a scene.

**Fix.** With an operator's token no name is short for another, in the leader and in the client.

**Test.** `system.security.Tokens.test_an_operator_who_was_an_artist_gets_the_scene_that_they_pushed_last`, which was seen to fail without the fix.

**Cost.** With her operator's token, Ann must write `ann/harbor` in full.

**Attempts to break it.** An independent tester reran the original script, which passed. An operator, the artist who owned a name, and another artist then each
got the scene that it should mean to them.
