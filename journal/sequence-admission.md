# A sequence is admitted once, and keeps its room

**Topic:** Sharing the farm. **Question:** How can an acknowledged sequence be sure to end, without holding room for all its frames? **Answer:** It is admitted as one job of the size of its largest frame, and keeps that job's room. Further frames at once are a bonus. **Key number:** 18 reproductions of hangs and passed limits had this one root

**Decision:** a sequence is a tenant of the job board. **Date:** 2027-01-10. **Status:** in use.

## The problem

Each frame was admitted afresh, as a new job, and any refusal was tried again for ever. So an acknowledged sequence stopped when a small worker joined, when pushes took the disks, or because a later frame had never fitted.
What a sequence held was counted by copies of a job's rules, which left out its shots, its refinements and its end.

## What to keep

The options were judged by reading the code, and only the last was built.

| Option | For | Against |
|---|---|---|
| Keep no room, and fail a frame that is refused for good | It is a small change | A full disk is a refusal for now, which may last for ever. And acknowledged work would fail where a job would end |
| Keep the room of six frames, which is the most in hand | No frame is ever refused | A sequence would be refused where its frames would be taken as jobs, one by one |
| Keep three places for each artist, and none for a sequence | It matches what is traced | A paused sequence holds those places, so the next has none. The artist's largest frame changes with every submit |
| **Keep one job's room for each sequence** | It is exactly a job's admission, with no rule of its own. One frame can always go on | A sequence that waits takes a place in the queue, as a job does |

`Retention` sees the part of that room which the sequence's jobs are not using as one more tenant. A second or third frame at once is admitted as any job is, and a refusal costs only speed.

## Every frame is measured

The leader parses each frame's shot anyway, to make its reel. It keeps the greatest of each need: a worker's memory, the film, the tiles, a training, and the leader's memory to denoise. Each of a job's limits is on one need, so one check covers all the frames.

A refinement changes those needs, because more samples may turn on a light cache, or grow a Cryptomatte. To parse all the frames again would take 20 s for 100,000, longer than a request may wait. So the record keeps the bare shots of the two frames that would need most memory and most disk with unlimited samples, and a refinement is judged by those.
That is exact unless keys change the resolution or the kind of cache, so that a lighter frame gets its cache at fewer samples than the heaviest. Such a frame then waits with a job's reason, which asks for larger workers.

## What only waits, and what is finished

Reels are limited in one place, `ReelShares`. Only unfinished sequences count towards a refusal. What is kept for the sake of a refinement is given up when new frames need its room.
The allowance of eight scenes on a crowded farm was each sequence's, so 128 sequences of one artist could have taken all 1,024 places. It is now the artist's. A sequence that has finished all that it was sent may always send more, so it ends whatever its artist's paused sequences hold.

## Three places

To count all the jobs first keeps the promise of three, but an urgent sequence would then wait for a long frame of a lower priority. To pause that frame would leave it in the queue, which was the fault. So a frame that is less than a tenth done is given up and traced again later, and any other is waited for.

## Wrong guesses

- A frame that cannot be traced takes none of the three places, so that it stops no other. Once frames could enter with no worker up, every sequence entered six, and all would have run when the workers came. A frame that finds no place is now paused.
- A job leaves the queue as soon as its end is on its way to etcd. At first its sequence took the place back only once that had committed, and in between another job took it. The simulator found that, with seed 1038 of `--sequences`.
- A small worker that joins while a sequence is being sent would have refused its later frames, and so cancelled it. Only the first reel must suit the smallest worker.

## What is left

- A sequence of 0.3.0 has no sizes. It gets its room as its frames come into hand, and its refinement is judged only by the frames that this release has read.

## Attempts to break it

An independent tester found that passes of one command wait for each other's room for ever if together they pass the artist's half, which 0.3.0 wrote. 21 acknowledged sequences all ended exactly through elections, killed workers, pauses and two upgrades from 0.3.0.
[The passes now take turns](bugs/passes-wait-for-each-others-room.md), and [finished sequences give way](bugs/finished-sequences-refuse-the-next.md). Two costs remain. On two default workers an artist's twelfth waiting 4K sequence exits 75,
where 0.3.0 took 60. And a sequence that is paused for its outputs, or waits behind a paused one, still counts as backlog, so an autoscaler may keep idle workers (`fixes3/stuck_sequence_counts_as_backlog`).
