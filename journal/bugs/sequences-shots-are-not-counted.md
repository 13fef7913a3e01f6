# The shots of sequences and refinements filled the disks and etcd

**Status:** fixed. **Kind:** hang. **Reproductions:** `limits/sequences_shots_fill_the_disks_and_stop_it`, `limits/sequences_shots_pass_etcds_room` and `limits/refined_sequence_shuts_out_all_sequences`.

**How it showed.** In a pan past 4,000 lamps with one moving light, each frame is a reel. Their shots filled the disks, so the sequence's own frames were refused. They took "80.9 MB of the 64.0 MB" in etcd. Three refinements of 700 frames shut out every other artist's sequence for an hour.

**Found by.** The tester of the limits.

**Cause.** A reel's first shot was in no account of its sequence, and a refinement copied reels with no check.

**Fix.** `ReelShares` counts reels, shots, images and scenes in one place, for new frames and refinements alike. Shots and images are also charged to their artist as a job's are. Only unfinished sequences can cause a refusal, and finished ones give way. See [the decision](../sequence-admission.md).

**Test.** `system.sequence_admission.KeptRoom.test_shots_that_wait_leave_room_for_images`, which fails without the fix, and the tests of etcd's room in `SequenceBoardTest`.

**Cost.** A sequence with large shots waits sooner for its own frames. A draft whose shots take over a quarter of etcd's room may be refined only once; its refinement can then be refined.

## Attempts to break it

An independent tester found that the skies and shots of finished sequences do not give way in the room for images, and refuse new sequences for an hour. A pan of 60 frames past 1,500 lamps ended in 6 MB of room, through an election.
