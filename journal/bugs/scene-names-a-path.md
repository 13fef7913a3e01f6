# Another artist's scene could make the client upload a private image

**Status:** fixed. **Kind:** security. **Reproductions:** `security/scene-names-a-path`.

**How it showed.** Ann's scene had a shot whose sky was a path in Bob's home. Bob submitted it, and his client uploaded the file.

**Found by.** The independent review of 50a9a74 that covered security.

**Cause.** A scene's own shots were read as a user's shot file is, and every path in them was loaded.

**Fix.** `named_shot`, through which every command reads a scene's shot, refuses an image or a profile that is not a blob.

**Test.** `cli.SceneShot.MayNameNoFileOfThisMachine`.

**Cost.** None. No baker writes such a shot.

**Attempts to break it.** An independent review reran the reproduction, which holds. It saw the test fail with the check
undone. By reading, the Python client uploads no image, and `ferry info` loads none.
