# A count fell if a keeper was lost as etcd went back in time

**Status:** open. **Kind:** broken promise. **Reproductions:** `ferry_simulator --faults rewind-and-loss`, with `--seed 121001098` or `--seed 121001119`.

**How it showed.** A tile that had shown one sample showed none, although its other keeper was up and had the state.

`--faults etcd-rewind,lose-worker` failed 76 of 200 seeds. It loses a worker for good every few seconds, and so goes far beyond the promises. Most of those
farms were waiting for an operator to forget the lost workers, as they should. The runs that were traced to a forgotten job or drain had lost many workers, and some had lost all.
The fault `rewind-and-loss` loses one worker at most. It failed 6 of 350 seeds, five of them by this bug. After the fix it failed none of 700, and with `--wrangler`, which retires workers too, one of 400. There the farm waited for an operator to forget two workers.

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** A new leader recorded again only the counts that two workers had, and answered at once. A state that had lost its second copy was shown only after it had been copied.

**Fix.** A new leader notes each tile's best state that two workers share, or its best of all if they share none. It answers once those have been recorded or lost, or after 5 s. Every new leader does so, since
an etcd that has forgotten only counts leaves no sign. To wait for ever would stop a farm with a sound etcd.

That left a count to fall if no other worker could take a copy in those 5 s (K4 in the list of known bugs at 0452dc73). Now, after 3 s, a leader that knows that etcd has gone back records those states with their one copy,
and answers once that has committed. A recorded count with one copy is what the loss of a keeper leaves anyway, and it is repaired in the same way.
**What stays open** is an etcd that has forgotten nothing but counts: its snapshot was taken in mid-frame, and nobody submitted, changed or ended a job afterwards. That leaves no sign.
The first version of the fix needed no sign, and passed that case too. But with a sound etcd it showed counts that only one disk had ever had (seed 1167 of the mixed faults caught it), which breaks the promise next to this one.
A serial for each write of counts would be a sign, but every worker would then sync its mark once a second during every frame. That was not built.
Two other ways lost. To refuse that job's status until it has copies would hide the farm from its operator just when disks are full. To show the count without recording it would leave previews behind their counts.

**Test.** `simulator.ForgottenCounts` and `simulator.Simulation.NoCountFallsIfAWorkerIsLostAsEtcdGoesBackInTime`, which were seen to fail without the fix. `ForgottenCounts.NorIfNoWorkerCanTakeItsPlaceAndNothingElseIsForgotten` is marked as expected to fail.

**Cost.** After an election in mid-frame, clients wait until the counts are recorded. If a keeper has gone too they wait for its tiles to be copied, for 5 s at most. The workers trace meanwhile.

**Attempts to break it.** An independent tester killed the leader and a worker together 10 times, on real farms of three and four workers with a paused job and six more. No job's progress fell, and the farm answered in 1.7 to 2.1 s, against 1.5 to 1.9 s before the fix. etcd was not taken back in time. Another tester put etcd back on a real farm of two workers and kept one down, so that nobody could take a copy. The job's progress and least count never fell, and its forgotten pause came back.
