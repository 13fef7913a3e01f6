# A link that dropped large packets stalled frames and pushes

**Status:** fixed. **Kind:** hang. **Reproductions:** `promises/link-drops-large-packets`.

**How it showed.** With a wrong MTU between two workers, all stayed up, and a push never ended.

**Found by.** The independent review of 50a9a74 that covered the promises.

**Cause.** The link kept breaking, but each new connection carried an empty ping, which cleared the suspicion.

**Fix.** A ping and its answer carry 10 KB, so such a link counts as cut, and one of its workers is put in quarantine.

The same fault between the leader and a worker made submits fail again and again. So after such a link breaks, plans are padded too, and
the worker stays down until one arrives.

**Test.** `simulator.Stalls.ALinkThatDropsLargePacketsCountsAsCut` and `AWorkerThatGetsOnlySmallPlansIsDown`. Both were seen to
fail without their padding.

**Cost.** A ping is 10 KB each way. Only suspects are pinged. While uploads go on, each worker gets 10 KB more every 10 s.

**Attempts to break it.** An independent review narrowed one worker's links in the simulator, in 108 ways: to or from the leader, the
gateways, one peer or all, at three sizes, and before or during a job. Every job ended, but a push never did if the coordinators could send
the worker plans and not uploads. The uploads broke only the gateways' links, so the leader never suspected its own. Now, while uploads go
on, each worker's plan is padded once in 10 s. `simulator.Stalls.APushGoesRoundAWorkerThatNoCoordinatorCanSendLargePackets` was seen to
fail without that. A push still waits if every gateway's link to a worker is narrow and the leader's is not, but the leader and its gateway
are one process, on one path.

On real sockets it reran the script, and then dropped only packets over 8,950 bytes on a link of 9,000. That held, but hung a push once links
[began with small buffers](socket-buffers-not-bounded.md): a new link carried a whole ping in small packets. Such a link's packets now stay
small, which `net.SocketBuffers.ALinksFirstPacketsAreAsLargeAsAnyThatFollow` was seen to catch.

That made large farms [much slower](links-keep-small-packets.md). Packets grow again, and a ping has 32 KB, which is enough to make them grow.
`system.large_packets.NarrowPath` checks it on real sockets.
