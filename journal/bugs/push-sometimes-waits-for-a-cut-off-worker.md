# A push waited 20 s for a worker that was cut off in mid-push

**Status:** fixed. **Kind:** hang. **Reproductions:** `design/cut_in_mid_push_waits_20_s`.

**How it showed.** One of three workers reached the leader, but neither gateway. A push of 10 MB had not ended after the 15 s of
`system.partial_cuts.Ports`, in 3 of 32 runs at 36950330 and 4 of 32 at 0452dc73. CI refused 26f60ecd for it. A cut in the middle of a push cost 48 s every time.

**Found by.** CI. An independent reviewer of 0452dc73 traced it.

**Cause.** A gateway never pinged a worker that had a chunk in flight, and left out the ping before a chunk if the last one was under 200 ms ago.
A cut in that gap could be found only by the chunk's own timeout of 20 s, which did not mark the worker as silent. Also, the leader acted on a silence only at its next
upkeep, by when the client had often asked the other gateway, which waited 5 s more.

**Fix.** A gateway pings a worker that has chunks in flight every 200 ms. It holds back only while bytes are on their way to that worker, in its own queue or the kernel's, and the transport gives up a queue that does not move.
The leader reviews its chores as soon as it hears of a silence.

**Test.** `coordinator.ChunksInFlight.FailWithAPingEvenIfTheWorkerFellSilentJustAfterTheLastOne` needs no luck, and was seen to fail without the fix.
`AreWaitedForWhileTheWorkerAnswersPings` shows that a slow disk is still waited for. `system.partial_cuts.Ports` is unchanged.

**Cost.** Five pings a second to each worker that is being sent chunks, as was meant all along.

**Attempts to break it.** A tester cut nine links in mid-push, and all 27 pushes ended within 19 s. The same tester found that the first version of this fix slowed pushes on a link of 900 kbit/s by half
(`core/push_over_a_slow_link_sends_its_blobs_twice`). It counted only its own queue, so a ping waited over 5 s behind the kernel's, and chunks that were arriving were sent again.
`net.TcpTransportTest.IsSendingUntilThePeersMachineHasEverything` covers that. See also [the tests that depend on the clock](../tests-that-depend-on-the-clock.md). Another tester ran the slow link's script on the second version: the link carried 15 MB for a scene of 12 MB, as it does in 0.3.0.
