# Holding a job that stops

**Topic:** The control plane and faults. **Question:** What becomes of a job's rays when it stops? **Answer:** Workers keep the job loaded, and give it no turns, until other work needs its memory. **Key number:** A pause of two minutes retries and discards no path

**Date:** 2027-01-10. **Status:** in use.

## The problem

A stop dropped every ray in flight. So [a path that outlasts the time between stops never ended](bugs/stops-outrun-long-paths.md), and [a short wait for a region cost most of a frame](bugs/busy-disks-repeat-work.md).

## The options

- *Shelve the rays too,* beside the finished pixels and pieces. Not built. Tickets, credit, parked hits and stolen pieces would each need a second, shelved form.
- *Go on tracing while a region is missing.* It [was tried under churn](bugs/churn-outruns-repairs.md) and gained nothing, and it does not help a pause.
- **Do not unload the job.** Every part keeps what it has for as long as the loader calls the job ready, and only the jobs of the lineup get turns. So the change is one flag in the loader. Rays that were lost meanwhile are found by the [roll call](roll-call.md), as ever.

A held job goes as soon as any other job is traced, and not only when memory is short. The leader counts the room of the jobs that it traces, and rays that get no turns would take the others' share of every pool.

## What each step did

Each test ran with up to eight timings.

| | Walks between stops | Busy disks, with two workers restarted |
|---|---|---|
| Before | Fails | Fails |
| The job is held | All pass | Fails, with 32,128 of 48,128 paths retried |
| And a page that has no server waits | | Fails |
| And a worker keeps rays of a job that it has not loaded, while nothing is traced | | All pass |

**Wrong guess: that the pages were given up.** No page was, in that timing. The two workers that had started again were sent rays, had no plan to trace their job, dropped them after 4 s, and told their homes. One such report starts a whole attempt again.
The wait for pages stays, since a held job's hits would otherwise be given up whenever their textures' region is the one that is missing. No test shows that it pays.

## What is left

A stage before the frame is not held, since it mostly stops because it has ended. [Constant churn](bugs/churn-outruns-repairs.md) is not mended: there the job never stops, and pieces die with their homes.
