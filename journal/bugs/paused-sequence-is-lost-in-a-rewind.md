# A paused sequence was lost when etcd went back in time

**Status:** fixed. **Kind:** lost job. **Reproductions:** `operator/paused_sequence_is_lost_in_a_rewind` (K8).

**How it showed.** A sequence was paused, and 2,100 other jobs passed. etcd was then put back to before the submit. A paused job came back, and the farm said that the sequence had expired.

**Found by.** [The design of sequences](../sequences.md) admitted it, and a tester of the operator's tools reproduced it.

**Cause.** Workers keep only their latest copies of records. `Renewal` wrote scenes and unfinished jobs again, but no sequence.

**Fix.** It also writes again each unfinished sequence, with its reels and its frames' digests. Reels get 16 MB of each renewal, in equal shares, since more would push the jobs' copies out.
A sequence whose reels pass its share still comes back, but its last frames then fail and say that their record is lost.

**Test.** `simulator.ForgottenSequence.OneThatWasPausedLongAgoComesBackWhole`, which was seen to fail without the fix.

**Cost.** Every 2,000 jobs, a write for each unfinished sequence and each of its reels, made while etcd is idle.

**Attempts to break it.** An independent tester put etcd back four times under sequences, with all workers up, and each came back. None had been paused for long.
