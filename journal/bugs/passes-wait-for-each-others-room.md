# The passes of one command waited for each other's room for ever

**Status:** fixed. **Kind:** hang. **Reproductions:** `fixes3/passes_wait_for_each_others_room`.

**How it showed.** Four passes at 4K on two idle workers of 128 MB wrote 2 of their 8 files. The command exited 75, and so did each repeat. No release had this.

**Found by.** An independent tester of [the admission of sequences](../sequence-admission.md).

**Cause.** A sequence keeps its room until it ends, and the client sent the passes in step. So the first passes waited for their second frames, and the client waited for their room.

**Fix.** When a pass cannot begin and nothing is left to wait for, the client puts off every pass that has not begun, and sends those once the others have all their frames.
To admit all the passes as one would have refused a command whose passes fit one by one.

**Test.** `test_passes_that_have_no_room_together_go_one_after_another` of `system.usd_passes.OnAFarm`.

**Cost.** Such a command waits 15 s before it puts any off, and reads its frames again for them.

**Attempts to break it.** None yet.
