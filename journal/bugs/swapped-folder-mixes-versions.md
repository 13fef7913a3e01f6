# An asset's folder that was swapped by renames gave a scene of neither version

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none in the shared set.

**How it showed.** `bake` exited 0 with the old trunk and the new crown.

**Found by.** An independent tester of the clients.

**Cause.** Only files and links were watched, and a folder's rename changes neither.

**Fix.** The folders on the way are watched too.

**Test.** `system.usd_identity.ChangingFiles`.

**Cost.** One `stat` for each folder.

**Attempts to break it.** An independent tester reports: Constant writes in a stage's folders caused no refusal, and swapped PLY files, images and glTF buffers were refused, but pbrt's includes were mixed (pbrt-includes-mix-versions).
