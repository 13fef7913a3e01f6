# A sequence waits for ever for a later frame that the farm could never hold

**Status:** fixed. **Kind:** hang. **Reproductions:** its test, and `core/sequence_that_does_not_fit_waits_for_ever`.

**How it showed.** A shot's keys raised its resolution to 4000 x 4000 at frame 2, on a farm with `--image-space 20MB`. The submit exited 0, and frame 1 was written.
The sequence then stayed `running`, and said that frame 2 "would take about 488 MB, and the farm keeps 20.0 MB at most". As a first frame, that shot is refused.

The same happened at 1cbbb82f when frame 2 had a sky of 4096 x 2048, on workers of 64 MB. Before that commit, and again since, the submit exits 2 for the sky, and cancels the sequence.

A light cache that keys turned on for later frames, or that a refinement turned on, hung in the same way.

**Found by.** A tester, who tried to break [the fix for a full queue](full-queue-refuses-a-sequences-later-frames.md).

**Cause.** Only a sequence's first frame has its image's size checked at the submit. In a later frame's turn, `Sequence::enter` takes every refusal for a passing one, and tries again.

**Fix.** Every frame is measured as its reel is made, and the greatest of each need goes through a job's checks. So does a refinement's. See [the decision](../sequence-admission.md).

**Test.** `system.written_sequences.Refusals.test_a_later_frame_that_the_farm_could_never_hold_is_refused`, and `system.sequence_admission.WhatCanNeverFit`. They fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester made only frame 31 of 60 too large, and the submit exited 2. Sequences that skip the large frame, or grow or shrink within the room, were written.
