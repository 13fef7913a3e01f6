# Gathering tile states into fewer files

**Topic:** Rays between workers. **Question:** Need every tile state have a file of its own? **Answer:** Yes: gathering them was reverted. **Key number:** It saved 0.1 s, and cost a quarter more disk

**Tried.** A tile's states between its first and its last waited up to 400 ms, to share a file. **Date:** 2027-01-08. **Status:** reverted.

**The problem.** A frame of 64 samples writes six states of each tile on two disks, which is 100,000 at 4K. Group commit gathers only what arrives during a sync, and those disks synced in a millisecond. So nearly
every state had a file of its own, to create, verify, sync, rename, read back and delete. The film took 3% of a frame of 32 samples, and 5% of one of 16.

| A warm `waterfront` of 32 samples on [400 workers](wide-runs.md), one run each | Core-seconds in the film | Seconds |
|---|---|---|
| At once | 167 | 9.7 |
| **Gathered** (ac09fe62) | 117 | 9.8 |

The gain is 0.1 s of a frame, which is less than runs differ by; the gathered one came earlier, and fetched more. First and last states are written at once, since an artist waits for them.
Fewer states would save more, but a long frame would then refine in coarser steps.

**Why it lost.** Superseded states shared files with final ones, and so stayed. Finished images took about a quarter more disk, which `OldImages.OutlastTheReplacementOfEveryWorkerAFewSecondsApart` noticed.
