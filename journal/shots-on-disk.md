# Shots on disk, and a farm that empties itself

**Topic:** Storage and memory. **Question:** Who keeps a job's shot? **Answer:** Two workers, and it counts against the same limit as the image. **Key number:** A 32 MB sky had taken 13 GB of a farm of 400

**Decision.** A job's shot and its images are kept on two workers, and count against the same limit as its image. That limit follows
the free space of every disk that is up, full ones too.
**Date:** 2027-01-05. **Status:** in use since 60a49dd.
[docs/operations.md](../docs/operations.md#what-is-stored-and-what-bounds-it) lists all that is stored.

**Since this was written,** [etcd has each shot too](shots-in-etcd.md).

## The problem

An independent check of 1b1c61a gave three workers small disks and submitted tiny frames with 15,000 lights each. With 1 GB disks,
47 accepted jobs stayed paused and 93 were refused, and the farm had not recovered 75 s later, although it kept images for 5 s.
There were two causes. Every worker kept the shot of every job that the farm remembered, and nothing counted them. And when too few
workers could write, retention went by its stated limit of 1 TB, so it found the farm nearly empty and expired nothing.

`tests/system/faults/test_full_disks.py` shows both on real processes with small file systems. Before the change (18e6436), one test ends with
a paused job, and another waits 120 s in vain for old shots to go.

## Who keeps a shot

| Option | |
|---|---|
| Every worker, but counted | One 32 MB sky takes 13 GB of a farm of 400, and 400 syncs before the frame. |
| Every worker while the job is traced, and two afterwards | The same syncs, and the collector must delete 398 copies of each. |
| Two workers, named in their plans | One more part of the plan, to be kept up to date for 4,096 jobs through every change of workers. |
| **Two workers, whichever they are; the leader orders a copy when there are fewer** | No plan mentions a finished job. The collector removes a third copy as surplus. |

Only the last was built. The other workers fetch a shot into memory ([spreading-blobs.md](spreading-blobs.md)).

The price is that a queued job's shot no longer survives the loss of any number of workers. Like a region, it is lost with both its
holders, and the job then pauses until the same shot is submitted again. So the leader copies a shot at once when a holder goes down,
and does not wait the 10 s that it waits for a region.

## How much room there is

A byte of shot is charged like a byte of image, at four bytes of free disk. It takes only two, so admission slows down as the disks fill, and
never overshoots. Two copies need two places, so the room is the free space of all disks, but at most twice what there is outside the
roomiest one. Without that, one large disk beside two full ones would keep every job for ever while the farm refused all work.

Three first attempts were wrong:

- **Jobs left the same 64 MB free as scenes do.** A farm that had just room for its scene then refused every job. Jobs now leave 16 MB (e04f5cb).
- **Room was always counted by failure domain.** When only one domain can write, the farm puts both copies there, but admission saw no room at
  all. The simulator found it (`--janitor`, seed 123; 34cf4bd).
- **A farm with one writable worker blamed its disks.** It now says that too few workers can write (seed 209).

A shot is checked against the limit before it is stored. Otherwise a flood of refused submits would fill the disks by itself.

## Strays

A full farm expires many jobs at once. If the leader dies in the few seconds before their shots are collected, the next leader knows
nothing of those blobs, and keeps them for a day in case etcd has forgotten a scene. The farm would stay full for that day. So a farm
that has been full for as long as it keeps images gives up its strays. That could delete the scenes of a restored etcd after an hour
and not a day, but only on a farm that can take no job, and those scenes can be pushed again.

## How it is tested

The simulator's `--hoarder` shrinks the disks, submits large shots until they are refused, adds ballast, and in half of the seeds kills the leader just
after the jobs have expired. Of 12 seeds, all catch the old fallback (`full_farm_keeps_all.patch`), and 5 catch a farm that keeps
its strays (`strays_fill_the_farm.patch`). The history checker's `hoard` does the first part to a real farm under load.

## What is left

Jobs that have had their time stay until the farm is half full, and a push does not expire them to make room for a scene.
