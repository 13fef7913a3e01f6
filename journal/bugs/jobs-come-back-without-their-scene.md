# A job is taken back without its scene, and a push does not revive it

**Status:** open. **Kind:** wrong answer. **Reproductions:** none in the shared set.

**How it showed.** With a store, replace the workers and then restore. The job is in no listing, the doctor exits 0, and `wait` exits 1, also after the scene is pushed again. The job appears at the next election.

**Found by.** An independent tester of operations.

**Cause.** The copy of the scene's record went with the earlier workers. `Mender::mend_job` takes the job back alone. The board sets it aside, and looks again only in a new term.

**Fix.** None yet.

**Test.** None yet. The steps above repeat it.

**Cost.** None.
