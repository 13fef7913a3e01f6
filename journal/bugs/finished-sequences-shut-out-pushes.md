# Finished sequences kept every place for scenes, and could not be removed

**Status:** fixed. **Kind:** hang. **Reproductions:** `core/finished_sequences_shut_out_every_push`, `core/removal_cannot_free_a_finished_sequences_scene` and `operator/finished_sequence_outlasts_remove_images`.

**How it showed.** After 1,024 sequences of one frame each were done, every push exited 75 on an idle farm. `ferry remove --images` freed nothing, and advised itself.

**Found by.** The testers of the core and of the operator's tools.

**Cause.** The board took any sequence that held a reel for unfinished, and a removal looked only at jobs.

**Fix.** A sequence is unfinished only until it ends, so its scenes then count as those of finished jobs do. `remove --images` has a finished sequence let go of the scene.

**Test.** `system.sequence_admission.WhatIsFinished`, which fails without the fix.

**Cost.** None.

## Attempts to break it

An independent tester removed a scene with `--images` beside finished sequences and an unfinished one, across an election. The unfinished one ended, and the scene then went; 1,024 scenes were not tried.
