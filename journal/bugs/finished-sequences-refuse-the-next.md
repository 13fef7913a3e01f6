# The skies and shots of finished sequences refused new sequences for an hour

**Status:** fixed. **Kind:** false refusal. **Reproductions:** `fixes3/finished_sequence_refuses_the_next`.

**How it showed.** With `--image-space 20MB`, four finished sequences that each had a sky of 2 MB refused the fifth. Nine refused an artist who held nothing. No release had this.

**Found by.** An independent tester of [the admission of sequences](../sequence-admission.md).

**Cause.** A finished sequence was a tenant of the room for images, so the refusal came before anything could give way.

**Fix.** It is no tenant. It keeps its shots and images only in the room that is free, and the leader spends the oldest when they no longer fit there.

**Test.** `test_its_images_refuse_nothing_and_the_oldest_give_way` of `system.sequence_admission.WhatIsFinished`.

**Cost.** The limit can be passed until the spent sequences' blobs have gone. The disks' own room is checked apart. A finished sequence may stop being refinable if many workers are lost beside a long queue.

**Attempts to break it.** None yet.
