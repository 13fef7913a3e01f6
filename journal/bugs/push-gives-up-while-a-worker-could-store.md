# A push gave up while a worker could still reach the store

**Status:** fixed. **Kind:** false refusal. **Reproductions:** `system.s3_refusals.SomeNodes`, in about one run of four.

**How it showed.** Two of three workers could not reach the store. A push with `--patience 5` exited 75 with "the store takes nothing", though the third worker and the leader reached it. On a busy machine three runs of four failed.

**Found by.** A run of all the tests in a fresh clone.

**Cause.** There were two.

- A worker starts its trials of the store once a put has failed, and is spared when they keep failing. But a worker that has been idle for 10 s reads the store's marker before its put. If that read failed, the put never reached the code that watches puts. The trials then began only after two such failures and a further 2.5 s. Whether the test failed depended on which worker had stored the scene before.
- After 3 s with no new blob in the store, the leader answered a push with "the store takes nothing" if any worker was in trouble. A client counts that answer against its patience. The answer was false while the leader was about to give the blobs to a worker that could store them.

**Fix.** A failed read of the marker starts the trials, as a failed put does. The leader says that the store takes nothing only if the leader itself or every worker is in trouble. A push that makes no headway for 30 s is refused in any case, as before.

The push of the test took 5.4 to 6.3 s in four runs with the fixes. Without them one run took 6.2 s, and three gave up after 10.2 to 10.4 s.

**Test.** `simulator.WorkersCutOffFromTheStore.FindThatOutAsSoonIfTheirPutFailsAtTheMarker` and `DoNotMakeTheLeaderSayThatItTakesNothing`, which were seen to fail without their fixes. The system test is unchanged.

**Cost.** One trial after each failed read of the marker.

**Attempts to break it.** An independent tester pushed with `--patience 5` to a real S3 server while two of three workers were denied every request, were denied only puts, or got no answer at all, and while five of six were turned away, with and without 12 s of idleness before. All five pushes exited 0. They took 8 to 9 s, and 22 to 23 s when the requests hung.
