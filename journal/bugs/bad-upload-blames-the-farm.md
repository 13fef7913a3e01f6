# A bad upload was answered as a fault of the farm

**Status:** fixed. **Kind:** broken promise. **Reproductions:** a post to `/v1/blobs` of bytes that have another id.

**How it showed.** An upload with a wrong hash or offset, or for a worker that was down, got a 500, which tells its sender to call an operator.

**Found by.** The independent check of the promises, by hand.

**Cause.** The gateway could not tell a worker's refusal of a chunk from the failure of its disk.

**Fix.** A chunk that cannot be right gets a 400. One that does not fit those that the worker has, or whose worker has gone, gets a 409, since
its sender may be blameless. A farm in which no disk can write answers 429.

**Test.** `system.farm_hostile.HostileClient` and `system.openapi`, which expected the 500.

**Cost.** A worker's answer has one more field.

**Attempts to break it.** An independent tester made ten pushes to a real farm while workers or the leader were killed, a worker was drained, or unfinished
uploads were deleted. Each exited 0, or 75 while too few workers could write. The client takes any refusal of a chunk as passing trouble, so the new codes
cannot end a push.
