# `bake -o` deleted a user's scene.json and blobs/

**Status:** fixed. **Kind:** lost data. **Reproductions:** `client/bake-deletes-folder`.

**How it showed.** A folder held a shot file named scene.json, and blobs/metaballs.ply. `bake -o` and `generate -o` exited 0 and destroyed both.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** Any file named scene.json was taken for a manifest, and nothing looked into blobs/.

**Fix.** A folder is replaced only if its manifest names a format of Ferry's, and every file under blobs/ is named by an id.

**Test.** `system.bake.BadInput.test_a_folder_that_only_looks_like_a_baked_scene_is_spared`, which was seen to fail without the fix.

**Cost.** A baked folder whose manifest is damaged must be deleted by hand before it is baked again.

**Attempts to break it.** An independent review read the change and reran a reproduction, which held.
