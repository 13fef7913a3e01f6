# A refinement waited for a state that the job it refines no longer had

**Status:** fixed. **Kind:** hang. **Reproductions:** none in the findings. Refine a frame several times, delete every worker's `tiles`
folder, restart the workers, and wait for each job.

**How it showed.** One of the refinements stood still within two tries. On two or three workers it went on after 30 s, when a keeper was
blamed. On one worker, where none can be blamed, it still stood when the run gave up after 48 s. The artist's later jobs waited behind it.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** A keeper is told to inherit the best state of the refined job, and waits for that state. While that job is itself traced
again, its states come and go, and it may also expire. The refinement's plan was made afresh only when its own states or keepers changed.

**Fix.** It is also made afresh when the refined job's states change, or that job goes.

**Test.** `coordinator.JobTest.TellsKeepersToInheritOnlyAStateThatTheRefinedJobStillHas`, which was seen to fail without the fix. With the
fix, the reproduction ran 84 times on farms of one, two and three workers, and never stood still.

**Cost.** None.

**Attempts to break it.** An independent review made 35 trees of four refinements, on one to three workers. It killed one worker or all, deleted all or half of their
tile states, and often killed the leader too. Every image had the reference's bits, within 13 s.
