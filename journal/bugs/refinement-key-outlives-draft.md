# A script with request keys could not be run again once its draft had expired

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** `examples/dailies.py` is promised to pick up the same jobs. Once a draft had expired, it made a new one, and then exited 2 because the final's key belonged to
"another frame". So it never fetched the finals.

**Found by.** An independent tester of the clients and connectors, on the real programs.

**Cause.** A refinement was known by the number of the job that it refines, and a draft that is submitted again has a new number.

**Fix.** It is also the same refinement if that job has the same scene and shot.

**Test.** `coordinator.JobBoard.ARefinementsKeyHoldsForAnotherJobOfTheSameDraft`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester gave one key to the refinements of four drafts. An equal draft got the same job, and another seed, other bounces or
another count of samples was refused. No draft was left to expire.
