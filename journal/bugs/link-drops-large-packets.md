# A link that dropped large packets stalled frames and pushes

**Status:** fixed. **Kind:** hang. **Reproductions:** `promises/link-drops-large-packets`.

**How it showed.** With a wrong MTU between two workers, all stayed up, and a push never ended.

**Cause.** The link kept breaking, but each new connection carried an empty ping, which cleared the suspicion.

**Fix.** A ping and its answer carry 10 KB, so such a link counts as cut, and one of its workers is put in quarantine.

The same fault between the leader and a worker made submits fail again and again. So after such a link breaks, plans are padded too, and
the worker stays down until one arrives.

**Test.** `simulator.Stalls.ALinkThatDropsLargePacketsCountsAsCut` and `AWorkerThatGetsOnlySmallPlansIsDown`. Both were seen to
fail without their padding.

**Cost.** A ping is 10 KB each way. Only suspects are pinged.

**Attempts to break it.** None yet.
