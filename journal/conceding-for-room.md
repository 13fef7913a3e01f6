# Conceding for room

**Topic:** The control plane and faults. **Question:** What gives way when an accepted job has no room? **Answer:** The spread of copies, a step at a time. **Key number:** -

**Decision.** A worker's presence must never stop an accepted job that would end without it. For such a job the farm gives up the least spread of copies that lets it run, and only while it runs. Artists take turns at scarce room. **Date:** 2027-01-09. **Status:** in use.

## The problem

An independent tester found ten bugs in [the ledger](one-ledger-of-room.md). In three a job ended as soon as a small worker was killed. Before the ledger, such a disk filled, stopped writing, and so stopped counting.
The ledger kept it from filling, and then it counted for ever. Two more came from noting a job's lack of room as a timed refusal, which outlived the job, and from a drain that such a refusal let end.

## The options

These were weighed by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Let the small disk fill again | No disk may be filled past its reserve |
| Each job has its own number of copies | Audits, drains and counts of samples all ask the membership, so each would need a second rule |
| Search for the workers to leave out | The order matters, by domain or by disk. And `TileAllowance` already steers tiles past small disks, if the rule for copies lets it |
| Cap the farm's copies and domains, in seven steps | Chosen. `Membership` already goes by those two numbers |

A concession is a state that each review derives from the jobs, so it cannot outlive them. It costs unfinished jobs some durability. So with no store the second copy goes last, after 30 s, or 60 s where old images might make way instead.

Room goes round the artists in turns of 12 s (`room_turns.h`). A job that is stopped keeps its states, which could fill the disks with jobs of which none can end. So one begins beside others only if it fits whole.

## Wrong guesses

A frame whose third copy could never fit was first made to exit 2. But the same farm takes it when the small worker is down, so it is accepted.

## The simulator

`--cramped` now ends with a tiny newcomer, drains, elections, and the loss of all large disks but one. In its seeds 120, 286 and 433 with no store, repairs waited over 180 s for a full disk.
That is by design: no image expires for a repair while the lost workers may be booting. So that wait is longer by the booting time, but only while the disks that could take the copies are full.

Seeds 433 and 511 with no store fail even so, with a few regions on one copy. In 433 a new leader comes at 430 s, and seems to start the booting time again. The reason for that election, and seed 511, have not been traced.
Since then repairs [wait only 90 s](bugs/cramped-farm-leaves-regions-on-one-copy.md), and the limit is 180 s again.

The cap first held for everything on the farm, on the guess that it cost no more than the small worker's absence. But one copy on that worker then counted as enough, and [data was lost](bugs/concession-stops-all-repairs.md).
So there is a second rule after all: only the tiles of unfinished jobs, and regions that a working store has, go by the cap. And images are awaited for [a minute at most](bugs/paused-tiles-strand-another-job.md).
