# A local folder hid the farm's scene, and took its name

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/folder-hides-farm-scene`, W2 of the ledger.

**How it showed.** Beside a baked folder ./harbor, `ferry submit harbor` rendered the folder, and moved the farm's name to it. A submit of
any other generated harbor moved the name too. The farm's own scene was then deleted after a day.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** A local path always won, and a submit pushed as `ferry push` does.

**Fix.** A name's record has a hash of the path that it was pushed from, and whether it was given on purpose. A submit does not take such a
name from another path, and its job then goes by the path. A word that means one scene here and another, from elsewhere, on the farm is
refused.

**Test.** In `tests/system/jobs/test_scene_names.py`, `Names.test_a_submit_neither_hides_nor_renames_a_scene_that_was_pushed_from_elsewhere`. It
was seen to fail without the fix.

**Cost.** `names/NAME` in etcd is now a `NameRecord`. A plain id is still read, as a name of no known path that any push may take; push it
once to protect it. An older version of Ferry cannot read the new names.

**Attempts to break it.** An independent review reran the reproduction, which held. Two artists then made about 1,750 pushes, submits and removals of
five versions at once, while the leader was killed 12 times. No image was another scene's, and no name ended on the wrong scene. It found one cost. A
submitted scene that does not get its name has none, so an operator's `ferry remove --unused` removes it even just before its job is placed. Two of
606 such submits exited 2 for that reason, and said so.
