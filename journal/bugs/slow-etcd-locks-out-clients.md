# A slow etcd or a busy coordinator locked the clients out

**Status:** fixed. **Kind:** hang. **Reproductions:** `known/slow-etcd-wait`, `limits/one-slow-etcd-disk`, `promises/many-verifies-collapse`.

**How it showed.** The leader worked, yet `submit` and `wait` exited 75 or never ended while etcd took seconds, even if only one
member's disk was slow. So did most of 45 runs of `verify` at once.

**Found by.** The independent reviews of 50a9a74 that covered the tests and the records and the limits and the promises.

**Cause.** A client gave a request up when its probe took 2 s, and the probe itself waited for etcd. That limit never grew, and
each of 64 threads probed on a new connection. A coordinator left an etcd member only if it failed, and a gateway gave the leader
5 s to locate tiles.

**Fix.** The leader answers the probe from memory, unless etcd has left it in doubt. A client's threads share one
`CoordinatorProbe`, on one connection, and a late answer lengthens its limit. A slow member gives way to the third. A gateway
waits for the leader for as long as its own client does.

**Test.** `system.etcd_upkeep.Slow`, which was seen to fail without the fix;
`client.FarmClient.LearnsToWaitForALeaderThatIsSlowAtEverything` and `ItsThreadsShareOneProbe`.

**Cost.** A client leaves a leader that is cut off from etcd after about 5 s, where it took 2.6 s. If etcd's own leader has the
slow disk, every write still waits for it.

**Attempts to break it.** An independent review reran the three reproductions, which held. A client left a frozen leader as soon
as before. It made no other attack on the shared probe.
