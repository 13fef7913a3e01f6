# Each higher priority, and each pause, gave an artist three more frames in the queue

**Status:** fixed. **Kind:** starvation. **Reproductions:** `core/rising_priorities_pass_the_three_places` and `design/priorities_multiply_a_sequences_frames`.

**How it showed.** Eight sequences at rising priorities had 24 frames in the queue, and their artist's draft was refused.

**Found by.** The tester of the core, and the design review.

**Cause.** A sequence's jobs were taken out of its artist's three places only at that sequence's turn, and a resumed frame asked for no place.

**Fix.** All the jobs are counted first. A frame that finds no place stays paused until one is free. A higher priority takes the place of a frame that is less than a tenth done. See [the decision](../sequence-admission.md).

**Test.** `system.sequence_admission.Places`, which fails without the fix.

**Cost.** A higher priority may waste a tenth of three frames, or wait for one frame to end.

## Attempts to break it

An independent tester sent an urgent animated sequence past three endless frames, which it overtook, and which then went on. 83 random changes of priority and 47 pauses stopped no sequence and no other artist's draft.
