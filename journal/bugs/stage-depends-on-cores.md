# A USD stage baked to another scene for each number of cores

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/stage_depends_on_cores`.

**How it showed.** An instanced asset that referred to a .mtlx file from its root gave three ids for 1, 2 and 4 threads, and other noise.

**Found by.** An independent tester of the clients.

**Cause.** A .mtlx file becomes a layer in memory, which was known by an identifier that has its address. Each process took it for another file.

**Fix.** Such a layer is known by its file.

**Test.** `usd_identity.SameFiles`.

**Cost.** None that can be measured.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.
