# A link that moved during one push spoiled all later pushes

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/poisoned-stamp`.

**How it showed.** A link moved from one version of a texture to another during a push, and was rolled back. The next push read
nothing, and gave the other version's scene.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** A file's stamp was taken from its path at import. The path was opened again later, and what was read was stored under
the old stamp.

**Fix.** After every read of an image, a glTF buffer or a deferred PLY file, the stamp is taken again from the open descriptor. If
it differs, the command fails with "changed while it was being read", and stores nothing. A PLY file's stamp now also covers its
object's name.

The first stamp is taken from an open descriptor too, so that NFS cannot answer from its cache. That was not tried on NFS.

**Test.** `import.ChangedFile.*`.

**Cost.** One `fstat` for each read. `ferry bake` and `ferry render` also refuse a file that changes under them, even if only its
permissions do.

**Attempts to break it.** An independent review saw both tests fail with the second stamp ignored.
