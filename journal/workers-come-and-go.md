# Workers that are reclaimed, slow or dead

**Topic:** The control plane and faults. **Question:** What if workers are reclaimed, slow or dead? **Answer:** They hand over last copies, are given work by their speed, and are forgotten. **Key number:** Four slow workers: 1.7 s a frame, against 1.9 without them

**Decision:** SIGTERM hands over last copies, work follows measured speed, and the dead are forgotten. **Date:** 2027-01-08. **Status:** in use.

## The problem

Of 24 workers, six that were sent SIGTERM together took 166 regions with them. Four workers at 4% of a core made a farm of six four times slower, since only two were
relieved. Dead names stayed until the limit of 8,192. [one-rule-for-copies](one-rule-for-copies.md) has where copies go.

## Notice

| Option | Against |
|---|---|
| A whole drain (not built) | Every restart would copy a worker's share, and take its whole notice. A reclaim of a quarter would move eight times what is at risk |
| **Only what no staying worker has** | What a lone leaver held has one copy until it is repaired, as after a crash |

A lone worker ends 0.3 s after SIGTERM in mid-frame. The order of the signals does not matter: whoever is told last finds that it has the last copy. If every worker has notice, all end at once,
since that is how a farm is stopped. `ferry farm down` also sends SIGINT, so that the first to be told start no copies.

## Speed

The old rule compared a worker with the median worker, so it was blind once most were slow, and relieved an eighth at most. Now the median is by rays traced, and memory limits the relief.

A harbor of 30 MB at 384 x 216 x 16, with workers throttled by SIGSTOP in periods of 100 ms. Each row is one run on a machine with a load of 40 to 70, so compare only within a row.

| Workers, and the added ones' shares of a core | Frames before | The first after | The third to fifth | Drafts, before and after |
|---|---|---|---|---|
| 6, and four at 4% | 1.9 to 2.2 s | 8.1 s | 1.7 to 1.8 s | 0.2 to 0.3, and 0.3 to 0.5 s |
| 2, and 3%, 10%, 20%, 30% | 4.4 to 5.2 s | 12.5 s | 3.8 to 4.2 s | 0.3, and 0.2 to 0.3 s |
| The same, in the first design (46e03ba8) | 3.5 to 4.5 s | 14.1 s | 4.0 to 4.4 s | 0.2, and 0.6 to 0.7 s |
| 2, and two at 50% | 4.1 to 4.5 s | 5.2 s | 3.6 s | 0.2 to 0.3, and 0.4 to 0.5 s |

The first design relieved under a quarter of the usual speed, gave a straggler nothing, and only weighed the others' patches. A throttled worker's harm is its latency more than its share, so
it lost. A straggler now steals in the middle of long jobs, which also keeps it measured, and no slower worker has a part in a small job.

What is missed: the frame in which workers are first found slow pays for that, and a worker at half speed still serves regions, which costs a draft a tenth or two of a second.

The fear was that a crowded machine would make sound workers seem slow. 48 workers on three cores ended each of three frames with every speed at 1.

## Forgetting

A wrong forgetting deletes nothing, but it ends a job's wait for a lost blob, and can let a farm go on with one copy. So it uses a drain's own test of whether anything relies on the worker.

## A newcomer

Two workers that were started in mid-frame were up after 0.4 and 0.6 s, and had each reported over 39,000 rays after 1.4 and 1.6 s. Nothing was changed for that. The index was small; a large one adds its transfer.
