# Hundreds of workers can swamp a small store

**Status:** open. **Kind:** slowness. **Reproductions:** none but [one run](../wide-runs.md#the-store) on 400 real workers. It has no test yet.

**How it showed.** A farm that held 100 GB was given eight SeaweedFS servers as its store. Calls timed out, the servers ran out of memory, and a third of the scene was still not stored after seven minutes.
The farm said that its store was in trouble.

**The likely cause,** which was not confirmed. All the workers upload at once, and a call that times out is repeated while the server still holds the first. A limit on the servers' own uploads was not tried.

**A fix** would have the leader limit the bytes on their way to the store from the whole farm, and lower that limit when calls time out.
