# A reader took the end of an earlier push for the end of its own

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** the history checker's seed 51008.

**How it showed.** A scene had been pushed by several readers, and its name had since gone to another scene. A reader of the first was
started while a worker was down. When the worker came back, the reader printed the first scene's id and exited 0. Nothing was pushed, so the
next submit rendered the other scene.

**Found by.** The independent check of the promises, on a real farm.

**Cause.** A reader believed a heartbeat that it had seen change. But the cache's shards move when workers come and go, and a look-up can
fail. So the last heartbeat of an earlier push could appear, and look like a change.

**Fix.** Each reader draws a nonce, and each heartbeat echoes the nonces of the others. A reader believes only a heartbeat with its own
nonce, which must have been written after it started. It believes that the scene is pushed only if the driver had heard that nonce before it
asked the farm to take the scene.

**Test.** The last two of `system.push_identity.Meetings`, each of which was seen to fail without its part of the fix.

**Cost.** A heartbeat has 16 more bytes for each reader. Only one build ever reads it, so nothing must be upgraded. A reader that starts
while the second copies are being made waits 15 s after the driver has ended, and then pushes the scene itself.

**Attempts to break it.** An independent review broke the first fix, which had only the echo: a driver that was frozen just after its push
echoed a late reader's nonce beside its old news. That is the second part of the fix, and the second test. It then tried the whole fix, with the
driver frozen at five moments after its push, and read the order of the nonces against a push that is repeated. The late reader pushed the scene each time.
