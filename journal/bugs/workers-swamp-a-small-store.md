# Hundreds of workers could swamp a small store

**Status:** fixed. **Kind:** slowness. **Reproductions:** [one run](../wide-runs.md#the-store) on 400 real workers.

**How it showed.** A farm that held 100 GB was given eight SeaweedFS servers as its store. Calls timed out, the servers ran out of memory, and a third of the scene was still not stored after seven minutes.
The farm said that its store was in trouble.

**Cause.** Each worker bounded only its own uploads, to 12 MB for each thread. So 400 had up to 4.8 GB under way, which is 14 s at the 0.35 GB a second that the store took. A call is given up after 20 s without progress, and another
takes its place while the server still holds it. Reads had the same fault: each was made a second time after 5 s, however slow all the others were.

**Fix.** [Windows](../pacing-the-store.md) that narrow as soon as calls take a second.

**Test.** `simulator.SmallStore.*`, which were seen to fail without the windows.

**Cost.** A store whose every call takes over a second, however idle it is, is used at the least width: 16 MB of uploads for the farm, and one read for each node.
