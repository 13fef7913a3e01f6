# A sequence that is submitted again with its request key does not send its lost image

**Status:** fixed. **Kind:** hang. **Reproductions:** its test.

**How it showed.** On a farm with no store, both workers that had a sequence's sky were destroyed. The sequence paused, and said that it waits until "the same shot is submitted again".
The same command with the same `--request-key` exited 0 and sent no sky, and the sequence was still paused 40 s later. For a single job, that command brings the sky back.

The same command without the key did bring the sky back, and all eight files were exact. But it makes a second sequence, which needs a place in the queue.
With `--queue 1` the paused frame had that place, so the command exited 75. There, `ferry cancel` and then the same command wrote all eight files.

**Found by.** A tester, who checked [a change to the simulated lighter](full-queue-refuses-a-sequences-later-frames.md) against a real farm.

**Cause.** `ApiHandler::take_next_reel` answers a request for frames that the farm already has without looking at their images.
And `secure_reel` asks for a place for every new sequence, without the exception that a job gets if an accepted job has lost its blobs.

**Fix.** A repeated command now sends every frame, so that the farm can [compare them](key-hides-a-changed-sequence.md). A reel that is unfinished and has lost a blob goes through a submit's steps again, as a repeated job does.

**Test.** `system.lost_shot.LostSkyOfASequence.test_the_sequence_ends_once_it_is_submitted_again`, which fails without the fix.
The simulated lighter now sends a lost image in the same way, by repeating its submit.

**Cost.** None beyond [that of reading every frame again](../sequence-keys.md).

**Attempts to break it.** After `ferry forget` of both workers, the sequence failed within 50 s and said why. The same command then wrote all eight files, exactly. An independent tester emptied every worker's disk and killed the leader, with `--queue 1`. The same command with its key brought back the scene and the sky, and all eight files were exact.
