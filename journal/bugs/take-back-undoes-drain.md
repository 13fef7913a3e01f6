# Taking back records undid a drain, if a worker's number had been given out again

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** Two workers were forgotten. One came back under the other's number, and was drained. After etcd was restored from an older member, it was no longer drained, and the other was known again.

**Found by.** An independent tester of the operator's tools, on the real programs.

**Cause.** The copies were gathered by the worker's number, but applied by its name.

**Fix.** They are gathered by name too, and applied in the order in which they were made.

**Test.** `coordinator.TakeBack.AWorkerThatCameBackUnderAnothersNumberKeepsItsDrain`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester reran the original script, which passed, and read the change. No other case was tried.
