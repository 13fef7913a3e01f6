# After a rewind of etcd, a sequence's own progress outweighed what people had done to it

**Status:** fixed. **Kind:** lost job. **Reproductions:** `core/leaders_progress_outweighs_a_forgotten_acknowledgement`.

**How it showed.** etcd went back to when half of a sequence had been sent. The farm wrote one frame before the workers that knew of the rest came back. The acknowledged sequence then waited for its client for good. A forgotten cancel was lost in the same way.

**Found by.** A tester of the core under faults.

**Cause.** A sequence's record was taken back whole, and only if the forgotten copy was the newest. But the end of each frame is a change too, so the leader's copy was the newer.

**Fix.** `merged_sequence` merges every forgotten history of a sequence into the record that etcd has: the frames that were sent, those that were finished in either, an ending, and the later change of its pause and priority, for which the record now has a serial.
A sequence that failed only because its client seemed to have stopped goes on.

Jobs avoid this by not copying their progress. That was the first idea here too, but a finished frame's reel is erased, and that is copied. A sequence with old progress would then have lost the frames whose reels were gone.

**Test.** `coordinator.MergedSequence`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester found that a forgotten completion, cancel, pause and priority each came back after a rewind with all workers up. Keepers that return late were not tried again.
