# Recorded runs under faults, after the split of `Job`

**Topic:** Testing. **Question:** Does a farm under load and faults keep its promises after the split of `Job`, the film's new seam and the new rules for leaving workers? **Answer:** Every image was exact. One run left a removed region behind, and a scripted test lost a scene during an election; both are fixed. **Key number:** 114 faults, 946 jobs and 205,937 checks in five runs

**Date:** 2027-01-10. **Status:** done.

A tester who wrote none of those changes ran five workers on one busy machine, with four or five artists who submitted, relit, refined, superseded, paused and cancelled. Every command, answer and fault was recorded.
A checker then held the record against [the promises](../docs/promises.md), and compared every fetched image with that of `ferry render`. The tester wrote the fixes in 2c029b1f.

| Commit | Seed | Options | Load | Faults | Jobs | Images | Checks | What failed |
|---|---|---|---|---|---|---|---|---|
| 786fbe1c | 70101 | A secure farm with a folder store, and a restore at the end | 150 s | 26 | 122 | 412 | 25,727 | A rule that was out of date, 36 times |
| 786fbe1c | 70102 | No store, disks of 125 MB, a queue of 12 | 150 s | 16 | 263 | 146 | 66,713 | [A removed region stayed](bugs/abandoned-bake-outlasts-remove-unused.md) |
| 2c029b1f | 70102 | The same | 150 s | 17 | 331 | 186 | 64,170 | Nothing |
| 2c029b1f | 70104 | As for 70101 | 150 s | 25 | 97 | 311 | 20,641 | Nothing |
| 2c029b1f | 70105 | A store that goes down, the loss of all workers, SIGTERMs, killed coordinators and a restore | 130 s | 30 | 133 | 426 | 28,686 | Nothing |

A seed does not fix the timing of real processes, so the second run of 70102 does not prove the fix. The bug's own test does.

In two more runs, with no store, workers were sent SIGTERM and came back empty with no wait for repairs. At 786fbe1c, 74 workers were replaced and 8 leaders killed, and none of 49 jobs was lost. At 2c029b1f those figures were 63, 7 and 48.

## The rule that was out of date

The checker took two shot files of one name for one shot, and the load wrote each try into a new folder. So the checker asked for [the very bug that had been fixed](bugs/supersede-cancels-another-folders-shot.md).
Both of its rules for `--supersede` now go by the file's path, and the first record passes them. That record has no true previous try, so for the seeds 70104 and 70105 each artist reused files of the same names in two folders.
The two rules then made 2,543 checks. The checker also caught all 16 falsifications of the record of 70104.

## Scripted tests on real processes

Each bug's file says what was tried against its fix. These tests found [a lost scene](bugs/new-leader-lets-the-last-workers-go.md), [files that `ferry live` did not watch](bugs/live-misses-an-override.md), and [a wrong cancellation](bugs/supersede-trusts-a-named-pipe.md).

The real 0.2.0 was killed in mid-frame, on a secure farm with a store and on a plain one, and 786fbe1c took over. The finished image kept its bits, and the running and paused jobs were started again and were exact.
When 0.2.0 was then started by mistake, it exited 1 within 3 s, and the new program found every image.

Two things were not traced.

- Once, after four workers had been stopped in turn and started with empty disks, not all of them came up within a minute. Its logs were not kept. Other farms on the machine may have taken a free port, and three repeats passed, two of them in a network of their own.
- `simulator.NoticeWithAStore.NothingIsCopiedThatTheStoreHas` fails under the timings 2, 3 and 4, at 786fbe1c too. The worker that stays gains about 10 KB of blobs that the store has.
