# A drained worker went back to draining again and again

**Status:** fixed. **Kind:** broken promise. **Reproductions:** none but its test.

**How it showed.** On a farm with 300 finished jobs and no fault, `ferry status` called a worker drained in 9 of 100 looks after its drain had ended. With 2,000 jobs `ferry drain` took 40 s to catch such a moment. No data was at risk.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** The end of a drain counted as a change of workers, after which every closed job is audited again. A job that awaits its audit counts as relying on the worker. So the drain was undone, which was another change.

**Fix.** The end of a drain is still sent to the workers, but calls for no audit, since it changes nothing about whose copies count.

**Test.** `coordinator.Drainer.TheEndOfADrainCallsForNoAudit`. The farm of 300 jobs was run without the fix and with it, and with it the worker was drained in all 100 looks.

**Cost.** None.

**Attempts to break it.** An independent review drained two of five workers in turn, on a real farm with 200 finished jobs, and killed the leader during the second drain. As each drain ended it killed that worker
and one more. Every job was still done, and every image was exact. By reading, the start of a drain still calls for an audit, and a closed job relies on the worker until it has had one.
