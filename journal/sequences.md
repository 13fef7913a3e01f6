# Sequences that the farm writes

**Topic:** Sharing the farm. **Question:** How does a farm render and write thousands of frames as one order? **Answer:** A record of its own keeps three ordinary jobs in the queue, and a client inside the leader's process writes each file. **Key number:** Workers are busy for 97% of a sequence of 2.5 s frames, in the simulator

**Decision:** a sequence is a record above jobs. Its frames are streamed to the farm in reels, looked for in the outputs, traced as transient jobs, and written by the leader's process. **Date:** 2027-01-10. **Status:** in use.

## The problem

In a lighting department's trial, `--frames 1-300 --detach` stopped at frame 129, since each frame took a place in the queue. Only a live client wrote files. An update that changed 4 frames of 12 traced all 12.
Each frame's scene stayed for an hour, so 1,024 delivered frames stopped everybody's pushes.

[job-stages.md](job-stages.md) sketched a record that enters a few jobs at a time. This entry says what was built on that sketch. Unless a row has figures, the option was judged by reading the code, and was not built.

## When the frames arrive

| Option | For | Against |
|---|---|---|
| The client pushes every frame, and then sends one request | One acknowledgement, and no partial state | The farm idles while the stage is read. An animation of over 1,024 frames could never be sent |
| Frames' scenes are kept as bare blobs until their turn | No limit but the disks | Copies, repairs, drains and backups all go by a scene's placement, and would each need a second way |
| **The client streams frames, and the farm traces meanwhile** | Reading and tracing overlap. Any length works, since the client waits for room that its own frames free | A sequence may be unfinished and unacknowledged. It is resumed by its key, replaced by its artist's next one for the same files, or failed after a day |

## How the shots are kept

| Option | For | Against |
|---|---|---|
| A blob and an etcd record for each frame, as for jobs | No new format | 10,000 uploads, and 64 MB of etcd holds only a few hundred large shots |
| One shot with keys, which the leader lays at each frame | Constant size | The command's options and images apply after the keys are taken, so that logic would exist twice |
| **A reel: the first shot as a job's, and each other as a deflated edit** | The shots are the command's own, so the pixels are too. A pan takes under 40 bytes a frame | An edit is only a common start and end. A large shot with scattered changes makes short reels |

A reel has a stand-in `JobRecord`. So the store of shots, the holds on blobs, backups and the steps of a submit serve it with no new case. The API also takes a shot with keys, and the leader then makes the reels.

## Who writes

| Option | For | Against |
|---|---|---|
| A worker | No load on the leader's machine | Every worker needs the share or the keys, and a file takes part of its cap |
| A new state machine in the gateway | It would run in the simulator | A second copy of the assembler, the manifest, the denoiser's dealing and the header |
| **The client's own code, on threads in the leader's process** | Every file has the code of `ferry wait`, and whatever that learns later | The simulator has a stand-in for it, which fetches through the real gateway and checks each file against the reference |

A leader may be frozen between its last question to etcd and its rename. Each look and each write therefore removes the other drafts of that file, so a late rename finds nothing. The same step clears away a killed writer's draft.
It cost two listings of the folder for each frame, and a bucket had no such fence. [one-last-writer.md](one-last-writer.md) changed both.

Every folder is opened from the one above with `O_NOFOLLOW`, and links inside the outputs are refused too. `openat2` could allow those, but needs Linux 5.6, and some sandboxes lack it.

## What counts as unchanged

A hash of the scene, the shot and the kernel alone would take a truncated or repainted file for the image. So the hallmark also has a hash of the file, and a look reads the whole file when the first half matches.
A text chunk would make a PNG's bytes differ from those of `ferry render`, so a PNG has an extended attribute.

## Freeing scenes, and refining

These two wishes conflict: a refinement needs the scenes that were to be freed. A sequence of one scene keeps that scene, as a job does. One of many frees each as it goes, unless it has `--keep-scenes`, and gives even those up when its artist needs the room.
Images are always freed, so a refinement traces every sample again.

Frames that are submitted without `--write` must keep their images for an hour, and so their scenes. Those scenes now take none of the 1,024 places, since the limit on kept jobs already shares them out.

## Figures

All are from `tests/simulator/sequences_test.cpp`, with the real roles on four simulated workers.

| What | Figure |
|---|---|
| The workers' threads are busy, for one frame of 3.2 s | 45% |
| The same for 30 such frames, when each file takes 1 s to write | 97%, at 2.5 s a frame |
| The leader's heap in an animation of 10,000 frames, after it has led for 2,000 frames and for 7,000 | 1.67 and 1.79 MB |
| Records in etcd meanwhile, at most | 60 |
| A worker's disk, of which 4 MB was free for scenes, after 1,000 frames and after 8,000 | 1.3 and 1.6 MB |
| Another artist's draft, alone and at its slowest beside that animation | 1.25 and 1.35 s |

CI runs 1,500 frames, and `FERRY_SEQUENCE_FRAMES=10000` the rest, in 4,685 simulated seconds. In that run the client's pushes set the pace. Another test holds the outputs full until 512 scenes wait.
The share of time was not measured on real machines.

On a real farm of three workers, the trial's stage of 431 K triangles was delivered as 12 frames, with the leader and a worker killed during the last. After its animation update, 8 frames were unchanged and 4 were traced.
The client took 3.6 CPU seconds to read and push each frame, changed or not, so for a stage and frames of a few seconds the client sets the pace.

## Wrong guesses

- The first rule stopped a sequence eight scenes ahead whenever the disks were half full. On a farm that is merely well used, `--detach` would then have waited for nearly the whole render. It now goes by what the artist's frames hold against what is free.
- The leader's heap was not level at first: it grew from 1.47 to 1.80 MB between 300 and 1,050 frames. `BlobHolds` remembered each freed blob for a day, and now forgets those of frames after five minutes.
- The first random simulations showed a sequence that was `queued` with no reason, while its first frame was being read.

## A long queue of plain jobs

Three costs of a long queue were looked at with this work.

- **A backlog's shots were restored one in each tick, in the order of their hashes.** Now the shots of the jobs that are traced go first, and small shots go 16 at a time. Of 3,000 jobs with a shot each, 318 end in the first half minute on a busy machine, where 7 to 12 did.
- **A refinement could take 96% of the room for images,** because its draft was not counted. The draft now counts if the two would take over three quarters.
- **A submit parsed the blob ids of every job.** Each job's charge is now kept. A submit and a tick still visit every job, so their cost is still linear in the queue.

## What is left

- An unchanged frame of an animated stage is still read and baked, since only the bake gives its scene's id.
- The `--ocio` options are refused, since the leader would have to run a studio's config.
- The history checker has no client that sends sequences.
- The workers' copy of a paused sequence's record is not renewed, so after very many other jobs it may not come back if etcd as a whole goes back in time.
