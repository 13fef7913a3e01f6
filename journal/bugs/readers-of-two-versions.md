# Readers of two versions of a file took each other's scene, or waited for ever

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/readers-ignore-main-file`, `client/readers-deadlock`.

**How it showed.** Two readers read the main file before and after an edit. Both exited 0 with the old scene. If the edit made a
texture glow, each waited for a step that the other did not have.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** Readers met on the stamps of the images and the deferred meshes alone.

**Fix.** They meet on all that the scene depends on: also the main file's triangles, materials, instances and shots, and the
texels of images that have no stamp. Readers that meet therefore have the same steps. Those that do not each push their own scene.

**Test.** `system.push_identity.Meetings`, which was seen to fail without the fix.

**Cost.** Each of several readers hashes the main file's triangles once more. A lone reader does not.

**Attempts to break it.** An independent review pushed with up to three readers, with and without `--copies`, while two
of four disks were under their reserve or just over it. Each gave the scene of a local bake. With every disk under its
reserve, heartbeats are dropped. Two readers of a scene that the farm held then took 37 s, and gave the right one. A new
scene was refused, with the reason.
