# One ledger of room

**Topic:** The control plane and faults. **Question:** Who gets the disks' room? **Answer:** Last copies, then the first job and its scene, then repairs, then the rest, all by volume. **Key number:** -

**Decision.** Room is counted by volume. It goes first to last copies, then to the first job and its scene, then to repairs, and then to the rest of the queue. **Date:** 2027-01-09. **Status:** in use.

## The problem

Admission kept the unfinished jobs within the disks, and all else took that for granted. But farms shrink, and with a store jobs are taken while there is no worker. The queue then
set whole disks aside. That [lost last copies](bugs/queue-blocks-handover.md), and [kept its own scene away](bugs/backlog-keeps-its-scene-off.md). Seventeen of the testers' scripts had this root, or a path that reckoned room in its own way.

## The options

These were weighed by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Set nothing aside | A push could take an accepted job's room, which is promised |
| Let repairs take all that is set aside | [Repairs filled the disks](bugs/image-repairs-fill-disks.md) once, and no job could end |
| Refuse jobs at zero workers by the last known disks | An autoscaler needs the backlog, and fewer workers may come all the same |
| Two tiers, and jobs that wait for room | Chosen |

A queue that is too large needs only one job's room to move, so that is all that a repair leaves, and never over half of a disk. `JobRoom` holds back the others, and `job_fit.h` says what can never run.

A full failure domain stops counting in `Membership`, as one that is down does. A fallback in `wanted_holders` alone would make copies that no audit, drain or count of samples would accept.

A job is too large for the disks only by their whole size, since other files may fill them for a while.

`ferry_simulator --cramped` checks that no disk fills, that no region is lost, and that every job ends.
Its last wait is longer by the booting time when workers are down and there is no store, since the farm then waits for them by design. Seed 4 failed without that. The mode has not been run on a thousand seeds.

An independent tester of full disks made five probes on real farms, once each, and found nothing. They saw that the simulator's check of admission exempted more jobs than `Job::awaits_the_store` does, with no bound, which has been mended. A second tester found ten bugs, which led to [concessions](conceding-for-room.md).
