# A reader took the end of an earlier push for the end of its own

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** the history checker's seed 51008.

**How it showed.** A scene had been pushed by several readers, and its name had since gone to another scene. A reader of the first was
started while a worker was down. When the worker came back, the reader printed the first scene's id and exited 0. Nothing was pushed, so the
next submit rendered the other scene.

**Cause.** A reader believed a heartbeat that it had seen change. But the cache's shards move when workers come and go, and a look-up can
fail. So the last heartbeat of an earlier push could appear, and look like a change.

**Fix.** Each reader draws a nonce, and each heartbeat echoes the nonces of the others. A reader believes only a heartbeat with its own
nonce, which must have been written after it started.

**Test.** `test_the_last_heartbeat_of_an_earlier_push_is_not_believed_when_its_worker_returns` of `system.push_identity.Meetings`, which was
seen to fail without the fix.

**Cost.** A heartbeat has 8 more bytes for each reader. Only one build ever reads it, so nothing must be upgraded.

**Attempts to break it.** None yet.
