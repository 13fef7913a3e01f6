# An acknowledged sequence stopped when its room was taken, or a small worker joined

**Status:** fixed. **Kind:** hang. **Reproductions:** `core/later_pushes_take_an_accepted_sequences_room`, `operator/later_push_takes_a_sequences_disk_room` and `operator/small_worker_stops_an_accepted_sequence`.

**How it showed.** Pushes that came after the acknowledgement filled the disks, and the sequence stood `queued` on an idle farm. A worker of 64 MB joined, and a sequence with a large sky stopped. Plain jobs went on in both cases.

**Found by.** The testers of the core and of the operator's tools. A later tester saw in the code that a drain could take the only worker that fits.

**Cause.** A sequence was given no room. Each frame was admitted as a new job, and any refusal was tried again for ever.

**Fix.** A sequence keeps the room of one job from its submit to its end, and a frame that takes that room is not judged again. A drain looks at that room too. See [the decision](../sequence-admission.md).

**Test.** `system.sequence_admission.KeptRoom`, which fails without the fix, and `SequenceBoardTest.ASequenceKeepsRoomOnTheDisksFromItsSubmitToItsEnd`.

**Cost.** A sequence that waits takes a place in the queue and room on the disks, as a job that waits does.

## Attempts to break it

An independent tester filled the room for images with other artists' jobs beside four acknowledged sequences, and killed the leader. All four ended; small workers and drains were not tried.
