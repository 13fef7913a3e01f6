# A job's stages: pilots, the light cache and sequences

**Topic:** Sharing the farm. **Question:** How does a job trace more than one film? **Answer:** In stages, one at a time. A stage has its own number on the workers, and no record. **Key number:** A first picture after 0.3 s in place of 9.1 s, on 48 simulated workers that start cold

**Decision:** a job traces a list of stages in turn. The workers take each stage for a job of its own, and the rest of the leader sees only the job. **Date:** 2027-01-10. **Status:** in use.

**Since this was written,** the light cache has been built on this seam ([light-cache-on-the-farm](light-cache-on-the-farm.md)). That entry also has the stages' shared lights, and the present rule for which frames get a pilot. A warm frame no longer waits for its pilot ([waits-between-stages](waits-between-stages.md)).

## The problem

Three features each need a job to be more than one film.

- **A pilot picture.** On 400 real workers a new view showed nothing for up to 25 s, because the first pass of a 4K frame queues behind the frame's own copies. A tiny frame of the same shot was simulated at 0.6 s if the
  frame waited for it, and at 4 s if it did not.
- **A light cache.** A larger pilot makes a table, on which the frame's pixels then depend. `--detach` must return before that pilot ends, so the leader must chain the two.
- **A sequence.** Many frames are acknowledged once, and have one status.

`Job` could take none of them. It had 51 data members, and was at once a record, a running film, an audit of copies and a stored image.

## The split of `Job`

| Class | What it has | Data members |
|---|---|---|
| `RecordedJob` | The record and the counts, as etcd has them and as they are about to be | 8 |
| `Stage` | One film: its ledger, its keepers and the workers' plans | 18 |
| `KeptImage` | The workers' reports, the audits, and the store's tiles | 15 |
| `Job` | Those three, when to record, and what the scheduler has decided | 21 |

These figures are from before the pilot, and count each class's references to the others. The split was expected to remove 150 lines, and added 225: from 1,052 to 1,277. Little was repeated, so there was little to
remove, and each class needs its own declarations. Behaviour did not change: the simulator gave the same traces on 60 seeds, with and without a store.

## The options for a stage

| Option | For | Against |
|---|---|---|
| The client submits the pilot as a job, as `ferry live` does | No change to the farm | `--detach` cannot return, and the page and the API get nothing |
| The leader submits a hidden job | The workers and the gateway do not change | A record, a shot's blob, two synced copies and an etcd write for each count come before the picture. Admission, retention, backups and the list of jobs must each learn to leave it out |
| The pilot is the frame's pass before the first | No second film | Its pixels are not the frame's, so every tile state and every promise about counts would have an exception |
| One number for all stages, and another id | No new numbers | A ray's ticket has only the number. A worker that hears late of the change would trace the frame's rays with the pilot's camera |
| **A number of its own, derived from the job's** | The workers' tracing, stealing and retries do not change, nor does the gateway. Nothing is recorded | A job's `Frame` is built once for each stage |

Only the last was built. The others were judged by reading the code.

## The seam

**Names.** A pilot's number is its job's with bit 30 set (`protocol/stages.h`). Its id hashes the job's id and the pilot's size, and names its tile states. Bit 31 is free, so there are numbers for two more kinds of stage.
The plan gives the job's own shot with the pilot's size, and `pilot_shot` makes the stage's shot on the leader and on the workers alike. So a stage needs no blob.

**Records.** A stage is a pure function of the job's record, so etcd has nothing of it but `piloted_at`, which goes with the job's next write. A new leader finds the pilot in the workers' reports.

**Copies.** A tile has one keeper, which reports it before it is synced. It is still written to disk, because memory would need a budget: a pilot takes about a megabyte, and any number of paused jobs may have one. No list names a
pilot. Workers delete it when its job closes. A drain, a repair, an audit and a backup never see it.

**The scheduler.** One stage is traced at a time, so the job has one place in line, one share of the disks, one `frame_bytes` and one `StallWatch`. `Job::set_tracing` chooses the stage. A pilot goes to the front of the lineup, and its
time is charged to its artist. Admission and retention do not count it: it has a quarter of the frame's pixels at most, in one state and one copy where the frame is given room for two of each.

**Clients.** The pilot's number works as a job's in the routes that describe a job or give pixels. So the command, tev, the page and Python fetch it with the code that they had.

**What the pilot tells the farm.** Its rays count as visits for replicas and hot regions, and it leaves its texture pages in the caches. Its effort is the job's, so the cost of a path is measured before the frame starts. It keeps no hits, which would
take the room of its artist's frames. The cost of each tile is not yet measured. It would go in the pilot's `JobReport`, and `Job::set_tracing` would hand it to the frame's `Patches` before the first deal.

## When the frame stops waiting

The first plan was to hold the frame for one second, and then to run both. That needs memory for two `Frame`s, and on a cold farm the second passes while the scene loads, which is when a pilot is wanted most. So the frame waits while the
pilot makes headway, and the pilot is given up once it stops. A pilot that fails is given up too, since one of its rays may pass a limit that none of the frame's does.

A frame has a pilot only if it has 64 times the pilot's paths, and is not brief on this farm. The second rule spares the drafts of a large farm, where the pilot's round trip would be a large part of their time.

## Figures

In the load simulator, with 48 workers, 1920 x 1080 and 4 samples, on two seeds. "Before" is 98a71f27. Four samples is near the least that gets a pilot, so the cost is at its most visible.

| Seconds | The pilot | First preview, before | After | Frame, before | After |
|---|---|---|---|---|---|
| `waterfront`, cold | 0.28, 0.26 | 9.12, 9.12 | 9.72, 9.39 | 9.23, 9.34 | 9.99, 9.65 |
| `waterfront`, again | 0.07, 0.07 | 2.59, 2.45 | 2.70, 2.44 | 2.68, 2.62 | 2.76, 2.67 |
| `market`, new | 0.13, 0.13 | 8.76, 8.29 | 8.80, 8.47 | 9.02, 8.37 | 8.97, 8.87 |

The four guards of a frame's seconds, at 32 and 64 samples, moved by -1.6% to -0.2% from their records. The simulator builds a `Frame` in no time, so the second build is not in these figures. It was not measured on real machines.
If it matters for shots with a large sky or many lights, let the two `Frame`s share their `Lights`.

## The light cache, on this seam

- Its pilot is another kind of stage, between the picture and the frame. Whether it exists and what its shot is must depend on the scene and the shot alone, never on the farm. The frame waits for it without a limit, a lost tile is
  traced again as it already is during a pilot, and its failure fails the job.
- **A stage's output reaches the next as a blob.** When the stage is whole, the leader has a worker fold its tiles into the table. The sums are integers, so any worker gets the same bytes. The frame's plan lists the blob as it lists a sky, and the workers' loader waits for it.
- **The table's id is the one thing to record.** It is written before the frame's first count, and the blob is kept like the job's images. `refine` copies the id, and `verify` and the EXR's header need it. Before that write a lost worker or leader costs only
  tracing. After it, a table with no copy is made again by the same stage, and must get the same id.
- The frame's `JobId` need not include the table, which is a function of what that id already hashes.
- A film of cells is a part of a tile's state, like any other that is not a sum.

## Sequences, above this seam

A sequence is not a list of stages. Its frames have other scenes, must run side by side to hide each other's tails, and each needs the promises of a job. So a sequence is a record of its own, which takes its number from `JobNumbers`, and
which enters a few ordinary jobs at a time, as `JobBoard::restart_some` does. Each job's request key is derived from the sequence and the frame, so a new leader repeats none. A frame is marked as written in the same transaction that forgets its job.
Admission counts the sequence's record and its few jobs, and shares need no change. Writing a frame's file reads a `KeptImage`, and traces nothing, so it is an errand and not a stage.

## Wrong guesses

- A pilot has another size than its frame, so the workers took it for a new view, and would have faded their counts of visits twice for every repeated frame. A pilot now leaves the view alone.
- `ferry_simulator --pilots --janitor` failed one seed at first. The simulated artist had fetched a pilot after giving its job up, and the janitor had rightly removed that job. The artist no longer does so.
