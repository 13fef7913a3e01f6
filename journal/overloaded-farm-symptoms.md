# Slow acknowledgements, and a job that stands still after a freeze

**Topic:** Sharing the farm. **Question:** Why were submits slow, and a job still, after a freeze? **Answer:** A submit waited for a frozen worker, and now asks another. The job was queued behind thirty others. **Key number:** 4 s at worst to acknowledge

**Decision.** A submit asks another worker if a holder of its shot is slow. The order of jobs after a pause stays as it is. Neither symptom came back at its full size.
**Date:** 2027-01-08. **Status:** in use.

**The problem.** On an overloaded machine, with thirty artists and 12 workers on three cores, one submit in twenty took 7 s to be acknowledged. And a job that had paused for two frozen workers stood
still for 50 s more after they woke. No script of either was kept.

## The attempts

289be607 ran 12 workers of 256 MB, etcd, the coordinators and the clients on three cores of a machine that had a load of about 55 on its 32. The scene was a harbor of 30 MB.
Each artist submitted a frame of up to 320 x 180 x 16, waited for it, and rested for up to 3 s. A long job ran in the last two rows, and two workers were stopped with SIGSTOP for 5 to 45 s at a time.

| | Acknowledgement: median, 95th percentile, longest | The long job's count rose, after they woke |
|---|---|---|
| Thirty artists, 219 submits | 0.4, 1.0, 1.3 s | |
| Six freezes, no artists | | after 0.3 to 0.9 s |
| Both: four freezes, 210 submits | 0.5, 2.8, 4.0 s; in a freeze 0.6, 3.4, 3.9 s | after 0.7, 5.6, 18.6 and 12.5 s |

**The job** was not stuck. It said that it was queued behind 30 others. Every artist's frame had piled up during the pause, their artists had had less of the farm's time, and only 16 jobs are traced at once.
That is [fair share](fair-share.md) at work, and with larger frames it would last 50 s. The homes' back-off was suspected, wrongly: a pause ends their attempts.

**A submit** was slow only in the run with freezes. [It waited for a frozen holder of its shot](bugs/submit-waits-for-a-frozen-worker.md).
