# A standby probed a silent leader a tick late

**Status:** fixed. **Kind:** slowness. **Reproductions:** its test.

**How it showed.** With a worker down, a leader that lost power just after a write was replaced and answering after 3.002 s, where the simulator's test allows 3.

**Found by.** The simulator, under [other timings](../streams-of-chance.md).

**Cause.** A standby reads the leader's key on a tick of 100 ms, and probes on a tick too. It counted the 800 ms of silence from the read's answer, which comes just after a tick, so it always probed after 900.

**Fix.** The standby probes on the tick that is nearest to the 800 ms.

**Test.** `coordinator.ElectionTest.AStandbyProbesASilentLeaderOnTheTickThatIsDue`, which was seen to fail without the fix.

**Cost.** None. A sound leader writes every 400 ms at most.

**Attempts to break it.** An independent tester cut the simulated leader's power at 30 moments that were 13 ms apart, each under another timing, with and without a worker down. The standby had written to etcd after 1.03 to 1.50 s.
