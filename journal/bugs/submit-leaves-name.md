# A submit of an older version left the name on the newer one

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/submit-leaves-name`, W1 of the ledger.

**How it showed.** After an edit was undone and the file submitted again, `ferry submit NAME` rendered the undone version.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** The push was left out if any held scene had the id.

**Fix.** It is left out only if the name means that scene already.

**Test.** In `tests/system/jobs/test_scene_names.py`, `Names.test_a_name_follows_its_file_back_to_an_older_version`. It was seen to fail without
the fix.

**Cost.** None.

**Attempts to break it.** An independent review reran the reproduction, which held. Two artists then made about 1,750 pushes, submits and removals of
five versions at once, while the leader was killed 12 times. No image was another scene's, and no name ended on the wrong scene.
