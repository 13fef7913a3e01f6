# A command waits 28 s longer than its `--patience`

**Status:** fixed. **Kind:** other broken promise. **Reproductions:** its tests.

**How it showed.** A leader answers its probes and nothing else. `ferry status --patience 3` exits 75 after 31 s, where its help says 3.

**Found by.** An independent reviewer, who compared the pages of the manual.

**Cause.** [An earlier fix](lost-answer-outlasts-patience.md) gave every request that much more, since a slow leader may take 25 s to answer.

**Fix.** In both clients, a GET is given up when the patience ends, though each try has at least 2 s.
A POST keeps the 28 s, and the option's help now says so. To cut one short would bring back [a backup that is made after its command has failed](refused-backup-is-made-later.md), and do the same for a submit.

**Test.** `client.FarmClient.GivesUpAQuestionWhenItsPatienceEndsButHearsOfAChange`, and `test_silence_ends_a_call_within_half_a_minute_of_its_patience` in `system.pipeline.Client`.

**Cost.** A command with a short patience now exits 75 on a leader that is only slow to answer a question.

**Attempts to break it.** An independent tester reports: A patience of 0 to 10 s with a sound farm, a frozen worker, leader and etcd; sound commands ended well, and the others exited 75 within 2 s of it.
